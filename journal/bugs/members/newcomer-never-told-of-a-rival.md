# A newcomer whose charter had lost waited for ever

## How it showed
The manual warned of it. If another charter passed first, the newcomer went on saying that it waited for the handover.

## Cause
A validator answers only keys that some charter has listed, and none ever listed the loser's.

## Fix
`charter approve` notes a charter's new keys beside the validator's key file. The validator gives such a key the one proof that has ended that epoch, and the newcomer then says so in its status and its log.
Client ports would have needed no file, but real ones are locked. To tell strangers the epoch would also tell it to every former key.

## Test
`a_newcomer_is_told_that_its_charter_has_lost_to_a_rival_and_joins_by_the_next`.
