# Reads that failed now and then kept the cue away for good

## How it showed
An independent review of [the first pass](plain-fsck-tells-nobody.md) found it by reading, and a test showed it. With one failed read in six, a sound validator never gave the cue.

## Cause
A first pass or a search in which any read had failed began afresh. Over a large archive it takes days, and no bucket answers every request for so long.

## Fix
A pass remembers what it could not read, and tries that again at its end for as long as it gets less. It begins afresh only if a whole round of those fails.

## Test
`reads_that_fail_now_and_then_do_not_keep_a_first_pass_or_a_search_from_ending`, in `store/tests/store/fsck.rs`, failed without the fix.

## Cost
A place that stays unreadable is read at least twice in each pass.
