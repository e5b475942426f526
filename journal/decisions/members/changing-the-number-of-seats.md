# Changing the number of seats

**An old batch keeps its code, and seat j keeps exactly one chunk of it, number j mod n. No node moves. That changes no format and no shape of a share, and it limits shrinking to about half the largest size.**

## The problem

A batch is cut into n chunks, of which k rebuild it, and its header's root covers that coding. Receipts and payers' signatures cover the root, so an ordered batch can never be coded again.
With another number of seats, somebody must still hold k different chunks after any f faults, where f is the new one.

Growing is not free. From 128 seats to 130, f rises to 43. A batch may have had only 86 voters, and 86 − 43 is less than its k of 44. So seats that never voted for a batch must come to hold a chunk of it.

## Who keeps what

| option | verdict |
| --- | --- |
| Code old batches again for the new size. | It needs a second root for each slot, and agreement on it. |
| Seat j keeps every chunk i ≡ j modulo the lesser size. | This was the first design, and allows any shrinking. But a share becomes a list, in the chunk store, the archive's packs, thinning and every answer of retrieval. |
| **Seat j keeps chunk j mod n.** | Chosen. It is the same for growth. After a shrinking a quorum has q different chunks, so q must be at least every earlier k: 7 seats can become 4, 16 can become 8, and 128 can become 65. |

The first design also let a node move to another seat, so that any firm could leave a shrinking cluster. All its chunks, thinned segments and packs would then have the wrong number, and it would serve one seat's while it restored another's.
That is the work of a leaver and a newcomer in one process. So the firm of the last seat enrols a second node instead, and the code for a change of holder does the rest.

After a change, every seat owes a share of every earlier slot. That is the debt of a replaced disk, and the same code pays it. A seat that has its share only finds that out, and downloads nothing.

## Finding a batch's code

| option | verdict |
| --- | --- |
| Put n in the header. | It changes what is hashed and signed, in both verifiers and in every receipt. |
| Take the epoch from the header's generation. | Earlier releases let a thief order any generation. |
| **Look it up by slot.** | Chosen. Each handover proof has the last block of its epoch, so whoever can check an epoch's acks already has the table. |

## Measured

`scenarios/membership/grow-16.toml` goes from 16 seats to 19 at 52,000 transactions a second. All five runs shared 32 cores with other work, and none lost or changed anything that was saved.

| run | machine busy | saved a second | longest stall | p99 | verdict |
| --- | --- | --- | --- | --- | --- |
| 1 | 99% | 21,214 | 8.6 s | not noted | failed |
| 2 | 98% | 31,019 | 6.1 s | 73 s | failed |
| 3 | 97% | 21,376 | 7.1 s | 109 s | failed |
| 4 | 84% | 53,155 | 1.2 s | 2.4 s | passed |
| 5 | 67% | 51,894 | 1.1 s | 2.4 s | passed |

The first three were behind before the change. In run 3 the validators got 3 cores, and in run 5 they used 10 to 18. A run at a fifth of the load, on a full machine, failed too, with leaders that failed only after the change.
But they also failed in such a run that kept 16 seats, and in the simulator a grown committee orders 122 blocks in the time that a founded one orders 123.

`shrink-and-grow-7.toml` goes through 7, 5, 4 and 5 seats while seven gateways pay. Each of its 120,226 payments counted once, and p99 was 171 ms. Its first run had failed, since a client that is pinned to a URL stopped working when its home seat was removed.

## What it costs

- Until the chunks are restored, old batches bear only the former f among the former seats. At first nothing made the next charter wait for that, lest a liar block its own removal. [The review](../../reviews/attacking-changes-of-seats.md) found a rule that it cannot block.
- A signed batch that is in flight dies, and costs its gateway one takeover.
- Every validator makes a pass over its archive.

The rule is H12 in [the protocol](../../../docs/internals/protocol.md#epochs), and the argument is Lemma 35 in [the proofs](../../../docs/internals/proofs.md#another-number-of-seats).
