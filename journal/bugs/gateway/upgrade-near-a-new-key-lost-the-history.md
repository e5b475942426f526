# An upgrade near a change of key discarded a good history

## How it showed

An independent test of [the new rule for histories](../../decisions/gateway/how-far-back-a-history-reaches.md) upgraded a lone gateway of 0.3.0 that had forgotten old keys, and had moved to its next key. It discarded its history, and the whole chain did not fit.

## The cause

A label of 0.3.0 has no dates by the folder's own clock, and we took the time of the upgrade for all of them.

## The fix

A link that the folder wrote itself, in a term in which it went on writing, was dated by its own clock. Those dates are now kept.

## The test

`a_writers_folder_of_the_last_release_opens_whole_with_a_spare`.
