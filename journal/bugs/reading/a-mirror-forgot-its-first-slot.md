# A mirror forgot its `--from`

## How it showed
An independent test stopped a new mirror before it had heard a validator, and started it again without the flag, as the manual allows. It downloaded the whole log. So did a mirror whose `losses/list` was damaged.

## Cause
The start of the log was stored only once its block had been found, and only in that list.

## Fix
The slot is stored in a note of its own when the store is opened. Until the block is found, another `--from` may replace it, so that a mistyped slot in the far future can be corrected. `fsck` misses no earlier block meanwhile.

## Test
`the_first_slot_is_kept_before_its_block_is_found` and the next, in the store's `mirrors.rs`.
