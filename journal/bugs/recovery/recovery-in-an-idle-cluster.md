# One liar kept a new disk recovering while the cluster was idle

## How it showed

A lying leader had an empty cut decided, and showed the proof only to a validator that was recovering. That one stayed
`recovering`, and refused its clients, for the whole simulated hour.

An independent review found it.

## Cause

It touched no lane until it had the block that its horizon was counted from. So it sealed no empty batches, and nobody else had a
reason to finish the instance. The proof that recovery ends had overlooked this.

## Fix

Once no block has come for 2 s, and f + 1 peers do not claim a newer one, it opens its generation and seals empty batches (K5).
It still votes on no lane and takes no submission until it has that block.

## Test

`a_recovery_ends_though_a_liar_has_shown_its_decision_to_nobody_else`, among the simulator's stories.
