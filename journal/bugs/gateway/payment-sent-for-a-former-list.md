# A payment left in the clear, or for a retired view key, after the charter that forbade it

**Found by** two independent tests, of the record and of clients, run by models. A test of our own had shown it once, and [was changed to wait](../testing/test-paid-within-the-clear-lease.md).

**How it showed.** A charter listed the first parties while a gateway's validator was cut off. A payment that was sent after `charter submit` had returned lay in the clear in five files, and a reader with no view key got it from the log. Its answer named one reader. Likewise, gateways that had been paused during a rotation sent 7 of 24 later payments sealed for the retired key.

**Causes.** There were three.

1. The gateway's lease lasted for 5 s beyond the handover, guarded only the first list, and was checked when a request was taken, though uploads come later.
2. An owner sealed a signed batch again after a handover without looking at its `parties`. So honest validators put it in the log, as a copy that does not count and that everybody can read.
3. Nothing told the application that its payment had left under the former list.

**Fix.** [Validators give notice, and every upload needs a lease](../../decisions/gateway/a-lease-on-the-parties.md) (rule Y8). An owner drops a batch for a former list. An answer has the header `Tidelog-Exposed` if its upload had begun before the handover.

**Cost.** A change of the parties pauses the log for 2 s. The decision has the other figures.

**Tests.** `no_payment_leaves_for_a_former_list_of_parties_beside_paused_and_cut_off_gateways` searches all that the gateways have sent, every validator's disk and the log. On the release it found five payments that were taken after a handover. `a_cluster_that_pays_in_the_clear_seals_from_the_charter_that_lists_parties` no longer waits.
