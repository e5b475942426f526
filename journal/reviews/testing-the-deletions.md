# Testing the deletions

**The simpler router for plain submissions lost 40% of the throughput when a third of the links were thin, so the former router is back. The new rule for legacy slots lost no data, but its proof had two gaps.**
[Deleting old mechanisms](../decisions/agreement/deleting-old-mechanisms.md) describes both changes.

## The router

Each figure is from one run on 32 cores, with the lab's links in user space and two runs at a time. The simpler router had its retry budget back in these runs.

| scenario, with 16 validators | 19e50f52 | the simpler router | the former router on the same validators |
| --- | --- | --- | --- |
| six links drop to 10 Mbps: p99 | 2.3 s | 1.5 s | not run |
| the two busiest homes fail: the longest wait | 5.3 s | 5.0 s | not run |
| five homes lure and keep nothing: p99 | 5.8 s | 6.6 s | not run |
| six links with short queues drop to 10 Mbps, and clients share them: tx/s of 60,000 | 59,240 | 36,621 and 34,337 | 59,226 |
| the same: p99 of clients on fast links, with a bound of 2.5 s | 2.7 s | 29 s and 31 s | 2.9 s |

In the last scenario only 42% of the transactions were saved at their homes, where the former router kept 96% there. Only 0.1% were repeated.
So clients left fast homes. Probably they then loaded the thin links, of which every quorum needs one, but that was not traced. Nor is it known which of the deleted loops prevents it.
The model in `crates/client/tests/routing` has no quorums and shows none of this. Whoever simplifies the router again should begin with that scenario.

Without its budget, the simpler router also repeated 16% of the load while validators kept dying, where the manual promised a tenth. About 20 lines cured that, and all stories of the model passed with them.

## The legacy slots

| what was tried | result |
| --- | --- |
| The real folders of 77a5a8b and 190bdfcc with a liar's batches. Just after the cut-over, a signer lost its disk while a new disk still had about 97 slots to restore. Then another signer was stopped. | A new mirror read the whole log, with its mended and invalid batches. |
| The same in the simulator, with seven validators of which two cannot download | `a_signer_may_lose_its_disk_while_the_others_still_download_the_legacy_slots` |

Lemma 16 took any quorum, though its members may lack the block that ends the legacy slots. It also counted downloads as impairments, so Z2 failed in every old cluster that only votes, and no lemma held from then on.
It now names the quorum that has downloaded them, and counts all losses before that together.

## Seats that come back

The simulator's histories no longer add a seat again while its leaver holds batches, since a seat has one machine there. The validators were right to wait in the history that failed.
`a_leaver_hands_on_its_batch_though_its_seat_has_been_added_again` now covers that order of events, though without faults.
