# No seed could find a late result or a forgotten loss

## How it showed

An independent review found three faults that 100,000 seeds had passed: a late task, a late answer, and damage among spilled chunks.

## Cause

The simulator killed a validator before it harmed its disk, forgot what that disk had owed, ended every task within the time of a
sync, and lost every answer with its connection.

## Fix

A second family of histories, `--ailing`, has [all of that](../../../docs/internals/testing.md#seeds), in bouts, since the faults do harm only together.
A liar that is caught is asked last, so two new lies are hard to catch. We put each old fault back by itself:

| the fault | seeds that failed of it |
| --- | --- |
| [a late task](../reading/late-task-splits-validators.md) | 3 of 1,200 |
| [a late answer](../reading/late-answer-after-restart.md) | 20 of 293 |
| the loss of a spilled chunk is ignored | 6 of about 550 |

They also found five faults that were still there: [a cut-back that went unnoticed](../storage/unnoticed-cut-back.md), a lost pack that
the cache hid, [a chunk that was taken for void](../storage/chunk-stored-after-its-block.md),
[a search without end](../storage/unclean-chunks-beside-lost-packs.md), and [a missing verdict](../storage/missing-verdict-was-no-loss.md).

## Test

`histories_of_a_validator_that_is_damaged_while_it_runs_keep_every_promise`, in `sim/tests/stories/seeds.rs`. The safety records
and the own batches are still damaged only while their validator is stopped.
