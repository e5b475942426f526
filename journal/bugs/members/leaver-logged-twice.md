# A leaver logged transactions twice

## How it showed
The changelog admitted it, and an independent test of the promises showed it. A validator was killed under load, replaced, and started again. Of about 600 transactions, each sent once, 16 to 31 were in the log twice.
Our own test then found a second way: a leaver that forgot how far it had come added a copy at each member that it turned to.

## Cause
The leaver handed on every batch that it had not seen ordered, though it had missed the last blocks. And each member knew only the pieces that it had sealed itself.

## Fix
The leaver first asks which of its batches were ordered, and believes f + 1 equal answers. A member finds that by halving its blocks.
Before a member seals a piece, it passes a barrier, and looks for the piece in all blocks since the leaver left. It seals nothing for a caller that has hung up, so a stalled cluster does not collect a copy at each member.

| option | why it lost |
| --- | --- |
| Put the lanes' last tips in the handover proof. | A tip of a later generation does not say whether an earlier batch was ordered or void, and stored proofs have none. |
| Give the leaver the missed blocks. | A former key must not read. |
| Let the leaver stay with one member. | That member may lie, or be dead. |

Each piece now costs a barrier. A leaver that knows the keys of fewer than f + 1 members, or whose members still run 0.3.0, waits where it used to add copies.

That left the copy that is still on its way when the leaver turns to another member. [Leases](../../decisions/members/leases-on-pieces.md) have since closed that.

## Test
`a_leaver_does_not_hand_on_what_was_ordered_without_its_knowledge` and `a_leaver_that_forgets_how_far_it_has_come_adds_no_copy_at_another_member`.
`a_leaver_keeps_what_only_a_liar_calls_saved` needed a second stand-in, to answer the new question.
