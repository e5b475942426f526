# A peer of 0.3.0 vouched for a first start though it had lost its journal

**Found by** an independent test of the witness, on real processes.

**How it showed.** Two of four validators were put back to snapshots from before their upgrade, beside empty witnesses. A third had slept through the lost history. The fourth still ran 0.3.0, and had lost its journal.
The two voted, and the log forked.

**Cause.** [A first start](../../decisions/recovery/a-first-witness.md) asked each peer with a marked `WantStamp`, which this release answered only if it trusted its own disk. 0.3.0 knows no mark, and answers every `WantStamp`.

**Fix.** The question is now a marked `WantNewest`. 0.3.0 answers that only while it votes, and its answer has the asker's stamp. This release answers in the same way while it votes.
Before that it answers with the bare stamp if it trusts its disk, which a founding needs.

| option | verdict |
| --- | --- |
| A sure peer changes the nonce, and a bare echo counts only beside an answer to `WantNewest`. | It needs a second set of peers. That question also begins a recovery, which n − f answers complete before the last peer has vouched. |
| A new kind of message. | 0.3.0 could not decode it during a roll. |
| Never count a peer of 0.3.0. | Every validator of a roll would recover. |
| **Mark the question that 0.3.0 already answers with the right care.** | Chosen. It adds no state. |

**What it costs.** A peer of 0.3.0 that is still starting vouches a moment later.

**Tests.** `a_peer_of_0_3_0_that_has_lost_its_journal_does_not_vouch_for_a_first_start`, and `peers_of_0_3_0_that_all_vote_spare_a_first_start_its_recovery` for the sound roll.
