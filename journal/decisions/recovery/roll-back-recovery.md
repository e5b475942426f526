# Coming back with an old or empty disk

## The problem

Agreement is safe because an honest validator never contradicts itself, and it knows what it said only
from its disk. Operators replace disks and restore snapshots. A validator that then votes again is a liar
without meaning to be. If each such event used up one of the f for good, a cluster of four could afford
one in its life.

So a validator must notice that its disk is old, and then keep out of every instance in which it may
have voted. Nothing here was chosen by measurement: each option fell to a counterexample.

## Noticing: the counter

Nothing on a disk can show that the disk is old, so the evidence has to be with the peers. A validator
sends a counter ahead of its votes, and asks for it back at each start (K2). It waits for q answers with
its own, because it cannot wait for all. The price is that a roll-back which only the other f could show is
noticed late or never. Until then the validator counts as a liar, and the guarantees say so.

The counter took two repairs. The simulator found that a higher counter which came after the q answers was
ignored, in 1 seed of the first 15,000, and a cluster of four halted for good (8e62ed9,
[simulator](../testing/simulator.md)). Then an independent review of 0.1 let the counter rise past its old value before
the one peer that remembered was back. That is why a stamp now names its incarnation:
[old-disks-and-full-stores](old-disks-and-full-stores.md).

## Keeping out: the horizon

| idea | why not |
| --- | --- |
| Ask the peers for one's own old votes. | A vote goes only to its proposer, and that may be a liar. |
| Vote again after the newest block that f + 1 validators ack. | The quorum that opened an instance and the quorum that answers may share just one honest validator. f + 1 acks then prove only an older block. |
| Take the highest block that anybody claims. | One liar keeps the validator out for ever. |
| Count one's own answer among the q. | It is the one answer that is known to be wrong, and without it the two quorums need share no honest validator. |
| Wait until the whole log is downloaded. | That can take days, and still does not bound the instances that are open. |

**The choice** is to ask q *others* for a *proof* of their newest decision, and abstain up to that block
plus W (K4). One honest answer is then enough, and no liar can overstate. This works only because a
validator enters instance i after q acks on block i − W (A11). That rule exists for recovery, and is why W
is part of the cluster's identity.

Three more rules each close a hole in this.

- A peer that is short of its own horizon does not answer, since it may have forgotten a block that it acked.
  With that, any number may recover at once: [Lemma 4](../../../docs/internals/proofs.md#recovery-forgets-no-vote-that-matters).
- "Recovering" and the horizon are durable (K3), or a second restart would find nothing wrong.
- The validator seals empty batches until the cluster is past its horizon. An idle cluster would otherwise
  collect abstainers, one for each replaced disk, and halt at the next transaction.

A roll-back may also show while the validator is already voting. One history in 12,000 caught it repeating an
old view change just after such a recovery: the instances that were open before stayed open until its next
poll. They now close in the step that finds the horizon.

## What it costs

A stamp ahead of each vote and ack, in the same packet, and one round trip at each start. A recovering
validator counts among the f until it is past its horizon and has its chunks back. The count of chunks to
restore was at first forgotten at a restart (54888d6), and lost lane votes needed a mechanism of their own:
[fences](../agreement/fences.md).
