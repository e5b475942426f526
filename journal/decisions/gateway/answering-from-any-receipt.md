# Answering from any receipt, and 100 bytes for a key

*This page describes commit babd862, which was never released.*

## The problem

No run had ever put a gateway through a fault under load, until an independent review did. Saving never waits for downloads, but the gateway did: a payment that
had been sent twice stayed pending until a verified read had found its first copy, and then fetched a receipt of its own. That had four consequences.

- The read waits for f + 1 whole downloads, which on the customer's links fall behind without end.
- Each receipt had its batch coded again, and first waited 5 s for a home that the pipeline had long given up.
- A start resent in the order of a hash map. Neighbours in the log were then no neighbours in the pipeline, and each payment got a proof of its own.
- Each key kept its payment and proof for a day, which at 50,000 a second is 1.6 TB or more.

## What was chosen

**Any receipt for a valid copy is the answer.** [An earlier review](../../reviews/attacking-payments.md) had asked for the first copy, so that payer and payee see one position. That was our wrong turn: a liar can put a copy first at any
time, so the promise could never be relied on, and applications had to match by reference anyway. A time limit on the search would have kept its cost, and promised no more.
The price shows below, as payments that readers see at another position.

**A payment past its expiry is still looked for**, since only the log can say whether it counts. It is settled with its position alone, and its receipt is fetched if somebody asks. So nothing
fetches receipts in bulk. One such payment would also have kept every later segment of `pending/` on the disk, so stragglers are now written again at the end.

**An old key is two digests and a position.** These were weighed:

| option | why not, or why |
| --- | --- |
| Keep no receipts | The first answer over HTTP would then wait for a download. |
| Keep the keys in the LSM tree alone | One copy less, but the tree cannot tell a lost file from a key that never was. |
| Write keys and receipts to two logs at once | A second sync in every commit, and a record's header for each lone payment. |
| **Write the settlement as before, and condense each segment when it closes** | One sync. Receipts become a cache, in whatever room the keys leave. |

A key takes 92 bytes in the worst case, where no two payments share a settlement. The index is 35 of those. A retry used to be allowed to name any of the first request's topics, which would take
a digest for each. Now it names the same ones or none.

**The client remembers who is failing**, and asks that validator last until a probe in the background gets an answer. A mark that simply expired would make one request in each period wait again.

**The pipeline holds 64 MB**, as any client's does. With 32 MB, and over a second for each payment, a gateway could hardly send faster than its load.

## Before and after

Four validators that order as slowly as a large cluster does, and one gateway with 50,000 payments a second for 30 s over one gRPC stream. The fault comes after 8 s. One run each, on a machine with
two to ten times as much work as cores, so take only the large differences. "Backlog" is the time from the end of the cause until no more was pending than usual, to the nearest 2 s. The client's
[router](../clients/judging-by-receipts.md) was rebuilt between the two as well.

| fault | longest silence, before | now | backlog, before | now | peak memory, before | now |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| home is killed | 15.7 s | 2.0 s | 30 s | 4 s | 265 MB | 303 MB |
| home hangs | 9.3 s | 1.6 s | 16 s | 4 s | 397 MB | 342 MB |
| the gateway is killed | 7.6 s | 1.2 s | over 22 s | 4 s | 2,242 MB | 335 MB |
| two of four validators are dead for 6 s | not run | 6.4 s | | **16 s** | | 414 MB |
| two of four are frozen for 6 s | 50.3 s | 6.2 s | over 50 s | **over 18 s** | 335 MB | 410 MB |

Where the log was read back afterwards, in all but the restart, no payment was missing or counted twice. Of 1.1 to 1.5 million, readers saw 11,000 to 51,000 at an earlier position than the payer was told.

**The aim was 5 s, and a spell without a quorum misses it.** With frozen validators the cause is not in the gateway. Their peers take them for a queue on their own uplink: validator 0's estimate of its link fell to 91 KB/s, and
from 5 s after the thaw until 12 s all four were under 2.3 MB/s. Their windows follow that. With dead validators the gateway drained about 90,000 a second, against a load of 50,000. How much of that is the busy machine is not known. With the default pace of
ordering, that backlog took 8 s.

[`faults-16`](../../../scenarios/gateways/faults-16.toml) needs 12 cores, and failed in three runs in which the machine was over 90% busy with other work. In those the validators themselves fell behind. Every promise held, and no gateway took more than 258 MB.
With a fifth of its load it passed, once, on the same machine: a median of 1,055 ms, a longest wait of 6.9 s, and a p99 of 1,623 ms at the end. With links of a fifth as well, and a draft of the router, it failed: 2,383 ms, 11.4 s and 3,695 ms.

## What a gateway adds

`added-time-4` sends the same load through the library and through gateways, side by side in one cluster, so a busy machine slows both alike.

| outboxes on | median with the library | through a gateway |
| --- | ---: | ---: |
| memory | 321 ms | 325 ms |
| a disk | 385 ms | 395 ms |

At 50,000 a second a payment took 15 µs of processor time, of which 7.8 are on the outbox's one thread.

## What is left

- A backlog after a spell without a quorum, as above.
- Payments that wait for a search take their part of the memory for pending payments. A gateway that was down past the expiry of a full pipeline has little left, until validators have downloaded that far.
- An old key's receipt needs a validator that has downloaded its slot, and the gateway asks only f + 1 of them.
- A gateway that has been idle for 10 s must find the head of the log first, so its next payment takes twice as long.
- The folder's format has changed, and one of the first format is refused. Nothing converts it.
