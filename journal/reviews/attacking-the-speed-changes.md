# Attacking the changes for speed

**The problem.** Spare batches, shared syncs, the tighter clock, watching decisions, restarts of BBR and paced bursts had been tested only by whoever wrote them.
An independent review read them for what a liar, a power cut, a restart, a handover or an odd kernel could do. It found four faults, and mended a fifth that was known.

## A lane stood still after its quota was lowered

A batch of 1,000 transactions that was certified under the old quota, and ordered under one of 5 a second, stopped its lane for 190 s. An owner with a new disk did not vote for that long either.
Reading showed a worse form. In a rolling change with the owner last, the first voters charge all that the others still certify, so a minute at a thousand times the new rate is a debt of 17 hours.

The cause is that a debt in *ordered* batches stopped all votes. That debt exists only to keep a liar from getting (n − f) / k times its rates by asking different voters, and this factor is under two.

| option | verdict |
| --- | --- |
| Cap the debt | Dropped on paper. A liar hoards certificates at nearly twice its rates, shows them all at once, and is forgiven. |
| Do not charge the votes from before a restart | Dropped on paper. The f that had not voted still charge them, so one more fault stops the lane. It does nothing for the rolling change. |
| Store the former quota, and grant one allowance after a change | Dropped on paper. A new disk lacks it, and a liar whose quota is lowered gets 24 MB for nothing. |
| In debt, wait twice a batch's price *after* each vote | Dropped on paper. Each half of the voters gives a liar one more batch of any size. |
| **In debt, have twice the price paid *before* each vote** (L7) | Chosen. Time before the debt does not count, so all votes during a debt certify less than the rate. |

In the story, the lane now saves two payments a second with another validator dead, while it owes 190 s. The story of two liars that ask different voters passes with its limits unchanged.
A unit test gives a liar two separate halves and batches of 0.3 to 200 s of its rate. It stays within the burst and one batch for each half, as before.

**What remains is meant.** A batch that was accepted under the old quota, and gets its *votes* under the new one, still uses up its 200 s. No voter can tell it from a liar's, and the lane is then carrying all that it may.
That does not happen if the owner's quota is lowered first. An empty batch now waits only for the rate of batches, so such a lane's owner can still recover a disk.

## The faults that were new

| mechanism | what went wrong | the mend |
| --- | --- | --- |
| Watching decisions (V2) | Liars give their commit votes only to a relay of theirs, which then has the decision first and tells the leader. The leader closed the instance and sent no commit certificate. After 2W + 1 such blocks everybody would complain of it, and of each honest leader after it. | A leader that is told its own decision sends the certificate to everybody. Ignoring the news would not do, since voters that have decided send no more votes. |
| The tighter clock (V3) | A proposal was taken as proof that its leader has a certificate. But a lying owner can give the leader a fork, which it proposes early. The true certificate was then never forwarded to that leader, which was blamed for it. | A proposal counts only while its instance is open. |
| Forwarding (K1) | Certificates were forwarded without waiting for the disk. If the owner's own vote was the last in one, as after a full chunk store, a slow disk let it leave before that vote and its chunk were durable. A power cut would then have left the batch one holder short. | An own certificate waits for the sync. |
| Restarts of BBR (M1) | A process may keep an algorithm that a route gave its socket, and yet not be allowed to choose it. The first restart then left it with Reno for good, as it would on a kernel whose only BBR is called `bbr2`. | Each connection first tries the way back on a spare socket. |

The first three were shown on one real orderer, by tests that failed before the mends. What they would have cost a cluster is reasoned, and was not measured.
The fourth was shown on a real socket with CUBIC in the place of BBR, since the list of allowed algorithms is the whole machine's.

## Suspicions that were wrong

These were settled by reading.

| suspicion | why not |
| --- | --- |
| A step without writes overtakes held votes, and repeats one that is not durable. | It joins the held steps, and takes them along. |
| A stop or a failed commit loses held steps. | It does, with all their messages, which is the same as a crash a moment earlier. |
| A stamp for the witness is dropped with an otherwise empty step. | Each stamp comes with a write. |
| A panic of the commit thread frees its room before it closes its channel. | A release build ends at a panic. |
| A step that enters an epoch is held, or offers wait without a wake-up. | Such a step is never held, and offers wait only until the held votes are due. |
| Liars gain by passing the spare batches around, or push an honest lane below its quota. | A bucket keeps its size, and the spare rate is only ever added. |
| A handover leaves the owner with stale rates. | Quotas are no part of a charter, and each block sets the rate of batches anew. |
| Late votes drive the pace of bursts to zero. | It has a floor at which a burst takes 220 ms at most. |

**Not covered.** The simulator does not hold votes for a shared sync. To it that is a slower disk, so the holding itself is tried only on real processes.
A leader's count of unproven proposals also outlasts its turn, so one whose last turn failed may be suspected once too soon. That costs one change of leader, and we left it.

## New seeds

After the mends, over 6,000 new plain seeds and about 800 of each other family were played, spread over several commits. One failed, with `--resizes`, and the fault was the simulator's.
A liar had kept a gateway's takeover until the number of seats had changed. The validators rightly gave it no mark, since a payer signs that number, but the model expected one.
