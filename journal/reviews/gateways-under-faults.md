# Gateways under faults

*This page describes commit babd862, which was never released.*

**What the first runs of [`faults-16`](../../scenarios/gateways/faults-16.toml) with enough processor time showed, and what was changed.** The final figures are in
docs/results/gateways.md. The runs on this page had kernel links, on a machine of 32 cores that other work kept full, with priority over that work.

## One payment in 8.3 s

The first run met every bound but the longest wait, which was 8,271 ms where 8,000 are allowed. Two faults met in it.

**A validator that woke from a pause of 20 s saved nothing for 24 s more.** It accepted transactions and applied blocks, so it looked well. A second run, with clients pinned to two
such validators, got no receipt in the 17 s that were left. The batch that it sealed on waking was offered on dead connections. An offer was repeated once when a peer connected again. But a peer has one connection for
votes and one for chunks, and the first to come back used that repeat up. The next attempt waited for as long as votes had lately taken, which was the whole pause. All later batches of the lane waited behind that one.
Now an offer is repeated for both connections, and votes are never expected to take over 4 s.

**A gateway that had just left its home tried that validator as a spare,** and left 131,138 bytes with it for 7.5 s. Up to 131,072 could be rescued without being paid for, and a first flight ends with a whole transaction.
Nor could a gateway pay for copies in advance, so any second failure within about ten seconds of the first cost as much. It now keeps up to 64 MB of what it has saved in hand.

In the second run a gateway abroad waited up to 6.2 s at spares whose own clients were served in time. We take that to be a backlog on one new connection across an ocean. No spare now has more on its way to it than 128 KB
and what it has accepted in the last second. We did not measure this change alone.

## A home that lets a trickle through

While nobody had room to spare, a gateway waited at home, however little home took. A dead home was better for it, since a gateway without one competes with the spares' own clients.
Comparing home's window with theirs would not do: a liar can offer a large one, and refuse. So a gateway whose transactions are overdue competes at any spare whose window is more than home has *saved* in the last second.
An honest lane saves about three of its windows in a second, so in an overloaded cluster everybody still waits at home. A stalled cluster is no reason to move either.

## Four tests that the redesign had loosened

| test | now |
| --- | --- |
| A very slow home keeps what it is delivering. | No repeat again. Home may take 13 s over the transaction with which it is to prove itself. |
| A home that is working off a backlog is waited for. | The old story again, with no repeat. The same 13 s hold for up to eight transactions, and a new lateness is probed as soon as the first was. |
| A home that takes 5 s is tried less and less often. | No repeat after its first receipt. **Before that, 2.4 s of load are still repeated once.** Until then it cannot be told from `lure`, which must be left within 5 s. |
| A home that takes 2.4 s where others take 0.8 s keeps its load. | **Not restored:** that is `dawdle`, which must be left. It is left with no repeat. |

The price of the first two is that a liar can hold eight transactions for 13 s, where it had 7.

## What a small gateway costs

At 128 validators a gateway has about 500 payments a second, in requests of two or three. Each request cost two syncs, one message, and a proof of its own in the outbox. Now a stream's requests gather for 20 ms, are accepted
and stamped in one sync, and payments that lie side by side share one proof.

With 128 validators and 16 such gateways on one saturated machine, and groups of 10 ms, a gateway took 0.090 of a core before and 0.078 after, in one profile each. Its outbox grew by about half as much. A quarter of that time is the kernel's switching
between threads, a seventh is syncs, and under a tenth is verifying acks. An idle one took about 0.015. No function stands out, so we went on to 20 ms. **The effect at 128 on separate machines was not measured.**

## The cold start

A head must be proved fresh by some honest validator, and no quicker proof than a barrier was found. So a client's very first payment still waits for one, and the lab's payers still ask only when that is due.
But a payer that rested for 10 s was cold again, which doubled the wait of nearly every payment of a small firm. The library now renews the head for ten minutes after it was last asked for, and a gateway asks at its start.
That costs a barrier every 5 s, in an otherwise idle log too.

## 100 bytes for a key in PostgreSQL

We tried once more, with 0.2 to 2.2 million keys. Cutting a key's other digests from 20 bytes to 16 makes its row 68 bytes. A hash index that is filled to the brim takes 30 to 39, depending on when it last grew. That is 99 to 108.
To be under 100 at all sizes, the digests of data and topics would have to share 8 bytes. They are what tells a retry from another payment, so we kept them, and a key still takes 120.

## A restart while home hangs

`many-faults-16` kills a gateway whose home hangs, and misses its bound with 9.5 s. The start waits 2 s for that home to show the log, and finding a head waits 2 s for it too.
We tried sending the stamped payments again during that wait, which is safe from an old outbox too. The longest wait was then 9.1 s, in one run, since new payments still need the head. We did not keep it.
