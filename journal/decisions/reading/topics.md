# Reading by topic

## The problem

A member on 20 Mbps can never read a log of 300 Mbps to find its own payments. A server could filter for it, but a server that lies
could then leave out a payment. It could also leave out a first copy, so that a replay counts, or make a paid payment look unpaid for ever.

## The options

Only the last was built.

| a reader gets | what is wrong with it |
| --- | --- |
| the payments, each with a receipt | Nothing shows what is missing. And a page receipt is about 10 KB for a payment of 300 bytes. |
| the same from f + 1 servers | f + 1 times the bytes, on the link that has none to spare. |
| a proof from an index that the batch's owner puts in its header | It would need no download by anybody else. But voters see one chunk and cannot check it, so a liar's index could omit a payment that readers of the whole log count. |
| **a proof from an index that validators compute, under a checkpoint** | It waits until f + 1 validators have downloaded the slot, and every slot costs a proof. |

The index has one leaf for each topic and not for each payment, so a slot costs one path however many of the reader's payments it has. A follower
gets at most ten pages a second, which share their acks and their path to the checkpoint. A validator makes an index again when a reader
first wants it, and keeps the newest 64 MB for all followers. Older slots are read by their [outlines](../../bugs/reading/late-readers-of-a-topic.md).

## A reader on 5 Mbps

`scenarios/real/thin-payee-16.toml`, with kernel links, on an idle machine of 32 cores with disks in memory. Sixteen validators on four continents have
links of 1 Gbps, and eight of them download the log. They save 150,000 payments a second, of 297 bytes with their envelopes, and 1% are sent twice. Four
readers on 5 Mbps each follow one topic of 100, which is 3.6 Mbps of payments. The bound is 5 s from due until verified and counted, for the slowest 1% from the 15th second on.

| payers | slowest 1%, in three runs | bytes received for each byte of payments |
| --- | --- | --- |
| ask for their first head when the load begins | **5.1 s, 5.0 s** and 4.1 s: two misses | 1.17 |
| have a head by then (3041228) | 4.1 s, 3.3 s and 2.9 s | 1.17 |

In the first three, each payer waited about a second for that head and then sent its backlog at once. The validators fell up to 4 s behind in reading, and the payees were
still working that off after the 15th second. For the second three, the lab's payers asked beforehand. That made the load milder only so that the scenario would pass, and it was undone.

**The bound is still missed at times.** Three later runs of each kind, in turn on 32 shared cores, gave **8.4**, 4.7 and 4.0 s as the lab is now, and **8.8**, 3.1 and 3.1 s with the early head.
Both misses were the first of their runs, and in both the lab reported that its own links had delivered late. It did so for the run of 4.7 s too.

In the second three, the slowest 1% from the 40th second on took 2.5 to 2.8 s. With the first 15 s included they took **5.3, 5.2** and 4.8 s, since validators
begin about 2 s behind when the full load starts at once. The figures include a fifth reader, on a free link, that starts in the middle.

The link has little to spare. It carries 4.8 Mbps of payload, and the topic takes 4.2 with its proofs. So a reader that is one second behind needs about seven to catch up.
`client/tests/answers/thin_payee.rs` counts the bytes of such a page. A reader that starts 8 s behind is still 6.0 s behind at the 15th second, and would keep the bound if the payments came without proofs.

Not shown: 128 validators, and links on which validators cannot keep up. A first try with nine links of 200 Mbps, on a machine that other work saturated, had
all validators far behind in reading, and the payees 42 s late with them.

## What it costs

Bytes: an envelope with a key of 16 bytes and a topic of 9 adds 47, or 19% to a transaction of 250. The topics root adds 32 bytes to a slot's leaf and to a
compact receipt, and nothing to headers, chunks, votes or page receipts.

The time that a downloading validator takes to make a slot's leaf, for each transaction, in batches of 800. These are the best of 300 tries on a busy machine.

| the batch | ns | of a core at 150,000 a second |
| --- | --- | --- |
| plain, 250 bytes | 489 | 7% |
| plain, 297 bytes | 524 | 8% |
| payments of one topic | 624 | 9% |
| of 100 topics | 682 | 10% |
| each of a topic of its own | 1,121 | 17% |
| a liar's worst: 70 bytes, with eight topics of their own | 6,245 | 94% |

A validator that serves any follower of a topic spends another 544 ns, once for all of them. The last row is limited only by the lanes' quotas of transactions.

Whole runs of the scenario above, three of each in turn, from the 15th to the 40th second. The two pairs ran on different machines. Cores are the median and range
of three validators that download the log and serve no reader.

| load | cores | mean uplink, Mbps | median until saved, ms |
| --- | --- | --- | --- |
| plain, 250 bytes | 1.37 (1.33 to 1.55) | 167 | 763 to 807 |
| payments, 297 bytes, 1% twice | 1.49 (1.46 to 1.50) | 202 to 203 | 799 to 895 |
| plain, 297 bytes | 1.25 (1.21 to 1.49) | 198 | 727 to 755 |
| payments again | 1.31 (1.30 to 1.36) | 203 | 743 to 783 |

So payments cost about 9% more processor than their bare data, and 5% more than plain bytes of their size. Both are within the range of the plain runs, whose first
was slow on each machine. Serving a payee added 0.14 of a core. The last two columns are over whole runs, which lasted 40 s if plain and 60 s otherwise.
