# Junk behind the index kept an idle validator restoring

## How it showed
[An independent test](../storage/junk-behind-the-index.md#what-is-left) appended junk to `log/index`, and deleted the journal or put back old blocks. The validator waited for slots that were never ordered, and `fsck` named them.

## Cause
With no bound on the ordered slots, the junk was saved as a loss, and nothing ever took that back.

## Fix
Without its journal, a validator restores every slot up to its fence anyway, just as one with an empty disk does. So the rows prove nothing more, and its newest block bounds them.

Without its newest block, the rows are only a doubt, which is kept in memory. Once that block is back, the ordered ones among them become a loss, and the rest are cut off. At first they were left for the next start, and an independent test saw `fsck` fail after the cue. A start before that finds the same doubt in the file.

## Test
`junk_behind_the_index_is_not_waited_for_beside_a_lost_journal`, which was an expected failure, and `junk_behind_the_index_is_waited_for_only_until_the_newest_block_is_back`.
