# Results that come late

*This page describes commit babd862, which was never released.*

## The problem

An independent review of `77a5a8b` made honest validators disagree for good about a clean batch. It took four steps.

1. A liar sent false whole bytes for its own clean batch, whose `prints` was false. The task that would judge them waited for a thread.
2. The victim's whole log was cut back, so its buffer started afresh. It gathered true chunks, and handed out a second task.
3. The first task ended with "no verdict". The buffer knew only that the slot waited for *a* task, and that its
   material was chunks. Chunks that give no verdict mean an unclean batch.
4. The second pass mended without trying the clean reading, and found the batch invalid.

Three things were wrong, and any one of them put right would have prevented it. We mended all three.

## What we do

**Each task has a ticket** (R10). Whatever waits for a task keeps its ticket, and takes only the outcome that shows it.

| way to name a task | why not |
| --- | --- |
| by its slot and the slot's stage | That was the bug. It had been patched once before, for verdicts and repairs that stranded a slot. |
| an epoch in the buffer, raised at each fresh start | It covers the buffer only, and the next place that starts afresh must remember to keep it. |
| a counter in the retriever | It works, until some reset takes the counter along, as `*self = Self::new(..)` would. |
| **an allocation, compared by address** | Chosen. No other can equal it while any copy exists, so there is nothing to keep or to reset. |

**A judgement says why it failed.** The reason comes from the function that had the material, and the buffer remembers nothing about it.

**The second pass reads its chunks as a clean batch first.** That is one more decoding for an unclean batch, and none for a clean
one. So the verdict on k chunks is the same whatever made the validator fetch them.

## The audit

We then read every place in the validator and the client where work is handed away and a result comes back.

| where | what ties the result to its task | found |
| --- | --- | --- |
| judging, appending, repairing | now a ticket | the split |
| serving a peer, backfilling | now a ticket; before, there was only one at a time | sound |
| looking in the own stores | it names its slots, and is checked against their headers like a peer's answer | sound |
| **a peer's answer** | a number that began at 0 with every start | **a second split** |
| **a log that is cut back** | only the outcome of an append told of it | **a repair or a thinning could cut it back unnoticed** |
| commits | a step travels with its own messages, and each orderer has new queues | sound |
| submissions and barriers | their numbers end with the queues that they were used on | sound |
| the port's caches | keyed by a root, or by a slot or block whose contents never change | sound |
| recovery's questions | a random nonce | sound |
| the client's streams | a serial number for each stream, and every receipt is verified | sound |

The second split needs no damage. An answer does not repeat its question, and one can be on its way out just as the asker restarts.
An honest "invalid" about one slot then counts for another, and with f liars that makes f + 1. A test of the retriever alone showed a clean batch
judged invalid in this way. We have not seen the mesh deliver such an answer, but nothing in it rules that out. The ids on the wire are now masked with a random number.

One way to "invalid" still has no chunks in hand: the word of f + 1 validators, or the validator's own tree (R6, R8). After a release there may be no chunks anywhere.

## Making seeds find it

The simulator used to kill a validator before it damaged its disk, and ended every task within the time of a sync. Now it flips bits, cuts and removes
files and fails writes under a running validator. Tasks, or only their outcomes, come up to 60 moments late. Allowing that was not enough.
We put the old fault back, and counted how near the seeds came.

| the seeds had | seeds | logs cut back | old failures that came back | of those, taken for a task with chunks | seeds that failed |
| --- | --- | --- | --- | --- | --- |
| damage and late tasks, each at random times | 800 | 109 | 0 | 0 | 0 |
| and a liar that lies only about whole batches | 1,000 | 273 | 0 | 0 | 0 |
| all three together, in bouts | 800 | 118 | 5 | 0 | 0 |
| and writes that fail in one store only | 3,000 | 147 | 87 | 32 | 2 |

The last row played only the seeds that have both a liar and room for a harmed disk, about one in six. Both failures end in a wrong verdict if they are left to run,
and both seeds pass with the fault taken out.

- **A liar that is caught is asked last,** and a false chunk is caught at once. So the old liar seldom got to send false whole bytes. `false-batches` sends nothing else.
- **A late judgement holds up the appends behind it,** and only a write finds a log cut back. So the append must already be failing when the lie is told.
  A full disk would not do, since it stops new blocks as well.
- **Some runs took a clean batch for unclean and still passed.** We guess that the batch was a liar's, or that a restart came first. The simulator now also fails as soon as a validator asks for the second paths of a clean batch.

Two in 3,000 is thin, and a change to the policy gives every seed another history. The tests in `retrieval/tests.rs` and `late_tasks.rs` do not depend on luck.

**Lost chunks.** The simulator used to forget what a validator owed once its disk was harmed. Now it reads all of that after each phase, and a validator that lacks any
must not say that it is restored. With the stores as the review found them, and an earlier mix of these faults, 12 of 1,000 seeds failed:
in 7 a validator lacked chunks or slots and called itself restored, and in 5 one never finished restoring. We did not sort those by cause. With the mended stores, and
only the loss of a spilled chunk ignored again, 1 of the first 1,000 seeds fails.

**Two failures were the simulator's own.** It excused a validator's lane votes and accepted transactions at the moment of the damage. A running validator
goes on writing to the damaged files, and loses those writes too when it finds out. They are now excused at that moment as well.

On the mended code, seeds 0 to 6,299 all passed. The slowest cluster among 6,000 of them converged in 127 s, of the 180 that each wait is allowed.
