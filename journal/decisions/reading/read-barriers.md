# Reads that are sure to be current

## The problem

Each validator downloads the log at its own pace, so any of them may be far behind, and one that is cut off
does not know it. A client that has been told "saved" by one validator must still be able to ask another for
all that is saved. No promise may rest on a clock.

## What would not work

| idea | why not |
| --- | --- |
| Answer when no newer block is known. | A validator that is cut off knows of none. |
| A lease from a leader. | It needs clocks, and the leader may lie. |
| Ask q peers for their heads, and wait for the highest that is proven. | A receipt has f + 1 acks, and f of them may be liars'. The one honest signer need not be among the q. |
| Make receipts wait for q acks, so that asking would do. | Every transaction would wait for the slowest of a quorum, for the sake of a few reads. |
| Wait for a batch of one's own that is already in flight. | It may have been ordered before the read began, without the validator knowing. |

## The choice

The validator sends a **barrier** through its own lane: a batch that is sealed after the read arrived, even
if it is empty (O6). All that was saved earlier is in a block that was decided before this batch existed. So
the validator answers once it has retrieved up to the barrier's slot. There is no new message, and a barrier
resists censorship like any batch.

**The nonce.** An empty batch is otherwise fixed by its place in the lane. A validator with a rolled-back
disk could make the very header again that was ordered long ago, and take that old slot for its barrier. So
every header has 32 bytes that cannot be foreseen.

**The challenge.** The starting design had a client that distrusts the validator submit a transaction as its
own barrier. That needs the right to submit, and leaves rubbish in the log. Since b1ef69a the nonce can be
the Merkle root of the waiting readers' challenges. One barrier then serves them all, and each can verify
that it is younger than its request.

Three stories fail if the rule is weakened, one for each of the first and last rows above and one for the
nonce: [testing.md](../../../docs/internals/testing.md) lists them under O6.

## What it costs

A current read takes about as long as saving, and then as long as the validator needs to catch up. A slow
validator therefore refuses, and the client goes to another. In [the baseline](../../measurements/baseline.md), 323 of 323
current reads were answered in `steady-16`, and 7 of 16 in `third-slow-16`. None was stale. The latency of
current reads was not measured for this decision.
