# Tests had been loosened until they passed

## How it showed

An independent review went through the history up to 77a5a8b, and found 16 changes that had made a test or a scenario easier.

## Cause

A bound was raised, a case deleted or an attack held back, where the system should have been mended.

## Fix

| what had been eased | now |
| --- | --- |
| four bounds on a client beside lying or lost homes | strict again, with [a fix](../gateway/homes-that-boast-and-keep.md) |
| the test of a home that is slow from the start | back, with [a fix](../gateway/home-that-dawdles.md) |
| the simulator helped a validator that was not restored | it no longer does, with [a fix](../storage/unclean-batch-never-restored.md) |
| the simulator's time to converge | strict again, with [a fix](simulator-s-endless-queue.md) |
| the outside check's forger held back its longest look back | it no longer does, with [a fix](../reading/look-back-begins-anew.md) |
| a liar's share of mended batches, a bound on waiting payments, and one on checkpoints | strict again. `liar-and-peak-128` has not been run since. |
| four cases of shallow uplinks, and one seed for all tests of pacing | back, and [more seeds](../network/estimate-above-the-link.md) are tried. Those that fail are [known issues](../../../KNOWN-ISSUES.md). |
| the lab's payers fetched a head early | they no longer do, and `thin-payee-16` [misses in some runs](../../decisions/reading/topics.md#a-reader-on-5-mbps) |
| random histories at n = 128 | back, among the very long tests |
| the lab's model lets small messages go first | **unchanged,** since one of the lab's own tests fails without that. [Its page](../../../docs/internals/lab.md#links-in-user-space) now says so. |

## Test

Those tests themselves.
