# An old catalogue hid the loss of restored shares

**Found by** an independent test of the core, on real processes.

**How it showed.** A validator that only votes restored its shares on a new disk. Its `spilled/` was then put back to an earlier copy, and its archive lost the packs. `fsck` passed, and it gave the cue.
One more disk was replaced by the runbook, and 40 saved transactions were gone.

**Cause.** [Only an eviction noted the catalogue's edition](old-copies-that-agree.md) outside `spilled/`. Restored and inherited shares are added without one. Editions also began at 0 on each disk, so the catalogue of an earlier disk could pass for a newer one.

**Fix.** The list of losses takes the edition in the same write that strikes a share, and a start compares the two. It also takes it at each start, which covers what an earlier release has restored.
After a restoration, editions go on from 2²⁴ times its block. That block is later than any of an earlier disk (K6), and so are its editions.
At first only an addition raised the edition, and a second test found that a disk which 0.3.0 had restored kept its low one. A start now raises it too, but only after both comparisons, or that would hide an old catalogue.

| option | why not |
| --- | --- |
| Note the edition at every addition. | Each eviction would have to write the list of losses too, also on a full disk. |
| Keep a sum of the catalogue. | A crash leaves the catalogue ahead of the list by any number of additions, and a sum cannot tell newer from other. |
| Give each disk a random id. | The store has no randomness, so that the simulator can replay it. |

**Cost.** The list ends with one more number, which earlier releases overlook and drop. A start may write it once more.

**Tests.** `an_old_catalogue_does_not_hide_the_loss_of_restored_shares` and `a_start_raises_a_catalogue_whose_edition_is_from_before_its_restoration`.
