# Signers

*This page describes commit babd862, which was never released.*

## The problem

A read by topic was proven by a checkpoint, which takes f + 1 validators that have downloaded the slot. The log grows at 300 Mbps, and the 43rd best downlink of the
customer's trace averages 245. At n = 128 an independent review found a payee 56 s late after two minutes, although its own validator was only 6 s behind. Nothing told it why.

## The options

Somebody who has the batch must vouch for its index. If f + 1 validators cannot, a reader has to trust fewer, and only the reader can say whom. So it names them, and the default stays as it was.
These were decided on paper.

| a signer signs | |
| --- | --- |
| a checkpoint, as validators do | It covers the whole prefix, so a new mirror would have to download all history first. And a mirror's signature would be one mistake away from passing for an ack. |
| the page that the reader got | It would have to look up each reader's topic itself, and be told where the server's page ends. |
| **each block's hash, with the root of that block's leaves** | It reads no batch for that, and signs the same for all readers. The reader verifies one signature a block for each signer. |

| signatures reach the reader | |
| --- | --- |
| with the page, gathered by its server from its peers | One connection, and one credential. But it needs a protocol between all validators and mirrors, with budgets for liars, and the server could hide which signer is late. |
| on a stream from each signer | Tasks in the background, a buffer to bound, and nothing for Python's HTTP. |
| **by a request to each signer, which answers for all blocks that it has from there on** | The reader needs the right to read at each of them. |

A request for each page would not do. Pages come ten times a second, and a round trip to another continent takes longer, so the reader would fall behind without end. With
answers that run ahead, it is late by a constant. Signers have connections of their own, because on a shared one the answer could queue behind the pages that wait for it.

The order comes from the same chains of blocks as in a read of the whole log, with f + 1 order acks. That sends each header's digest twice, and costs no new rule.

## Who is to blame

A signer that signs another root than the page's proves that one of the two lies, and not which. So a page is refused only when too many dissent for `agree` to be reached, and the error
names both sides. One lying signer of three can then neither stop a reader that needs two, nor get an honest server dropped.

## Being told

A reader could not tell a late checkpoint from an idle log: both are silence. So after 2 s the server sends one empty page that says so. A liar can send that too, which holds a reader for
one more timeout, and only once for each page of slots.

## What was measured

`scenarios/mirrors/payees-16.toml` has sixteen validators that only vote, and three mirrors. One payee names one mirror, and another needs two of the three, of which one is killed for 30 s. Both are on 10 Mbps.
**It has not passed.** It ran once as it is and twice changed, with kernel links, on 32 cores that other work kept 99% busy.

| | load average | saved, slowest 1% | counted by the slower payee, slowest 1% | payments compared, all right |
| --- | --- | --- | --- | --- |
| as it is | 314, falling to 149 | 13.3 s | 15.2 s | 199,335 |
| no disk is lost | 166, rising to 299 | 30.6 s | 32.0 s | 199,331 |
| the same at a quarter of the load | 298 | 5.4 s | 6.8 s | 49,783 |

Its bounds are 2.5 s and 4 s. Saving itself was starved, so these runs show only that the payees stayed 1.4 to 1.9 s behind it, with no validator downloading. In the first they received 1.15 bytes for each byte of their payments.
The second saved only 32,400 payments a second of 40,000, and in the third the liars never got to send a bad chunk.

It cannot pass on an idle machine either, as long as restoring a disk waits for a checkpoint: the validator that lost its disk never finished. Not run at all: 128 validators, and a mirror that signs lies in the lab.
