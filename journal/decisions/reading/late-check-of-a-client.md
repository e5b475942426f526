# The late check belongs to the client

## The problem
G14 says that a signer which is heard up to 64 blocks late still exposes a lie, and that the read then says what to discard. An independent test, run by a model, put a lying payer and two lying mirrors in front of unchanged programs. The check was lost at every pause, handover and fallback, and at the end of every HTTP page. Where it did fire, a retry got the refuted page with 200.

Three questions had to be answered: who keeps the claims, what becomes of pages that were read ahead, and who is told.

## Who keeps the claims

| option | why not |
| --- | --- |
| Carry the `Vetting` through each interruption. | That is one special case for each, and an HTTP page has no later request of its own to carry it to. |
| Keep them in `Findings`. | Those are copied at a handover before the old epoch's reads are dropped, so what those reads leave would be lost. |
| Give every claim to a task with its own subscriptions. | With `agree` = 2 of 3, nearly every claim is accepted before the third signer is heard. Each attestation would be downloaded twice. |
| **A read keeps its claims while its requests are open, and its `Drop` leaves them to the client.** | Chosen. No path can forget them, and a running stream costs nothing more. |

The client keeps 4,096 claims. Dropping the lowest block first would let one follower push out all claims of a reader of old slots, and dropping the oldest arrival would do the reverse. So it drops by arrival, and spares the newest 1,024 blocks.

A claim keeps the words that it has heard across a handover, renumbered by key. The first idea was to hear all signers anew. One liar that answered first would then have refuted a true claim, since nobody would be backing it yet.

## What was read ahead
"Keep no cursor after `Misled`" mends only the read that made the finding. So a reader remembers what its client knew before it read ahead: the numbers of refutations and of faulty nodes, whether a contest was open, and the revision of the view keys. If any of those has changed when a page is given out, all that was undelivered is read again. The same rule mends payments that were called foreign before their keys came.

## Who is told
An HTTP request says only where it begins. After a refutation at slot S, a request from a slot after S may come from an application that holds the false page, or from one that has since read S again.

| option | why not |
| --- | --- |
| Fail the next request of the kept cursor. | The answer can be lost, the cursor can be evicted, and two applications can stand at one slot. |
| Fail until somebody has read S again. | A second, slower application would then be let through. |
| Fail all reads after S until a restart. | Nobody could recover, although two honest mirrors may be left. |
| Make sound pages jump over all that was delivered. | Such a page has no bound. |
| **Fail the reads that begin after S and no later than any read had got, unless they pass on a sound page's `discarded`.** | Chosen. At one gateway it errs only towards telling too many. |

An application that ignores `discarded` recovers as soon as one page takes it past that range. We first thought that gRPC needs no such field, since one stream does that. [A review](../../reviews/breaking-the-readers-and-the-export.md) showed that a stream with a `limit`, and Python's `read` in a loop, were told again for ever, so both have it now. It also found that a read by time was never told, since it seemed to begin at slot 0. Topics are not told apart, since the false root covers them all.

## What it cost
Seconds to read 100,600 payments of 200 bytes from three mirrors, as the median and range of five alternating runs. These were development builds on a machine with twice as much load as cores, so they show only that no path has become much slower.

| reader | before | after |
| --- | --- | --- |
| `tidelog read --topic` | 1.05 (0.89 to 1.19) | 1.05 (0.82 to 1.18) |
| Python's `Client.entries` | 1.85 (1.58 to 1.97) | 1.91 (1.50 to 1.97) |
| HTTP, in pages of 1,000 | 2.41 (2.39 to 2.74) | 2.56 (1.96 to 2.75) |
| only 500 pages of one payment | 0.62 (0.57 to 0.65) | 0.57 (0.46 to 0.67) |
| the same of foreign payments, which reads the key file for each | 0.51 (0.47 to 0.54) | 0.45 (0.35 to 0.61) |

## What remains
The record is in memory, so a gateway that restarted told nobody. [The reader now carries its tail](a-tail-that-the-reader-carries.md), and the rule about who is told has changed with that.
