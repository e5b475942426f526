# Shards at 2 KB a payment

**Shards that were behind kept 45% of what their links could carry. They now keep about 68%. Three things wasted the rest, and neither of our two suspects was among them.**

## The problem

In `iso-128` the log grows by 2.55 Gbps, and the three mirrors' shards have 5.4, 4.0 and 5.2 Gbps. Two mirrors stayed 8 to 12 s behind. At two thirds of that load all three were within 0.6 s of the order, so the fault showed only once a mirror was behind. Each is behind after the first seconds of a run.

**The roofline.** Headers, TLS and envelopes add 6.5%, so a shard can keep 94% of its link.

## How it was measured

The runs are of `iso-128` cut to 60 s, on the same 203 machines, of which other tenants took 5% at the median. Commit b01181b2 logs every batch and a quarter of all requests, and chooses a variant by an environment variable.
Within one run, each of four variants of the shards' code had 18 shards. So variants met the same validators and the same noise, but not the same links, and the tables compare only links of like size. Each figure is from one run.

## Our guesses, which were wrong

| guess | what it gained |
| --- | --- |
| A chunk's patience leaves out the time that its bytes take, so stand-ins are asked needlessly. | Nothing. Shards asked for 1.10 k chunks with and without it, and for 1.06 k against 1.07 k at two thirds of the load. |
| A validator's socket is paced at an even share among all 202 peers, though only 40 download. | A request took 31 ms beyond its round trip for 37, at two thirds of the load. At the full load it gained nothing, and in the model of links it left a queue after a collapse. Validators keep the old rule. |

A shard does share its downlink among the sources that owe it an answer. With an estimate near the truth, an even share among all would give a new source 1 Mbps.

## What was wrong

**The estimate ran far ahead of the link.** A second after an overflow it was three times the link. The next burst then lost 20 to 35% of its packets, the senders fell to a third, and that repeated every two seconds.
It now grows by a quarter a second, and faster only while it is used up. These are shards with a backlog, from 3 to 20 s, and with the deeper queue below. Pairs are links under 120 Mbps, and of 120 to 300.

| after a queue, the estimate is | and grows by | kept, of the link | packets lost |
| --- | --- | --- | --- |
| the best of a quarter second, as before | up to 150% a second | 58%, 58% | 10%, 4.9% |
| the best of half a second | 10% | 65%, 58% | 2.5%, 2.0% |
| **the same** | **25%** | **70%, 68%** | **4.6%, 1.4%** |
| 1.1 times that | 10% | 65%, 70% | 3.9%, 2.3% |

Nine tenths of the best, on a delay of 15 ms, lost under 1%. But it took a link of 27 Mbps for one of 10.

**A shard ran out of work.** A batch is owed until its 43rd chunk comes. Busy validators answer a tenth of the requests over 0.5 s late, so a batch takes over a second while the link stands idle. We first lowered what a shard may owe from 1.5 s of its rate to 1.0, to keep queues at the coordinator. That was wrong, since the rate then cannot grow.

| a shard may owe | estimate | kept, of the link |
| --- | --- | --- |
| 1.5 s | as before | 41 to 51% |
| 1.0 s | as before | 48% |
| **2.5 s** | as before | 58% |
| **2.5 s** | **new** | **68 to 70%** |

**Second deals took a sixth of the links.** With queues of 1.5 s, batches differ by much more than 0.3 s, and a second shard needs as long again. A late batch now also gets the usual queue's time, unless it is the oldest.
Asking that the second shard be four times as quick while batches waited cut second deals from 400 to 540 Mbps to about 150. But with the deeper queue no batch waits at the coordinator, and they returned to 250 to 480.

In the dealer's model, with 24 shards, a backlog and last chunks up to 2 s late:

| | slots behind after 15 s | downloaded, for each byte kept |
| --- | --- | --- |
| as before | 1,647 | 1.049 |
| the deeper queue alone | 545 | 1.040 |
| the later second deals alone | 1,238 | 1.005 |
| both | 523 | 1.009 |

## The result

| `iso-128`, 15 to 60 s | slots behind at the median, for the three mirrors | the payee's p99 |
| --- | --- | --- |
| before | 72, 2,773, 2,124 | 15.2 s |
| with a queue of 1.0 s, and three new estimates among the four | 69, 1,772, 2,026 | 11.4 s |
| with a queue of 2.5 s, and the same | 38, 699, 95 | 7.3 s |

At 32 validators it gains nothing. In `shards-32` the payee's p99 was [the same within the spread](../../measurements/the-release-against-earlier-ones.md), and 0.3 to 0.5 s worse with the first ten seconds included.

[Where the time goes](../../where-the-time-goes.md) has the runs of the finished change.
