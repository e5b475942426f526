# Sealing a batch, and fewer loops

*This page describes commit babd862, which was never released.*

The policy had four loops for when to seal a batch and how large, two measures of a round trip, and three kinds of ban. It could also change
what the rules read. The figures here are single runs, under [these conditions](../network/slack.md).

## One formula

However small a batch is, it costs every validator a signature, a sync and three packets. Waiting costs the clients, in proportion to the bytes
that wait. For a given number of batches, the mean wait is least if each lane seals when *bytes × age* reaches one constant. So a lane with four
times the load seals twice as often. That replaces the rules for heavy batches, tiny batches, long round trips and late votes.

| the constant, in byte-seconds for each validator | median at n = 128, ms |
| --- | ---: |
| no downloads: 200, and 400 | 687, and 687 |
| downloads at 165 Mbps: 200, and 800 | 875, and 855 |

The curve is flat: what smaller batches save in waiting, they lose on busy processors. We took 400. Batching fell from about 320 ms to 215.

## A leader's own link

A leader sent the certificates of its early tips to everybody whose vote was a little late, and voters asked for what they lacked at once. With more
batches that took up to 95 Mbps of the leader's uplink, which made more votes late. The first run at 128 collapsed into asynchronous views. Now a voter
waits 90 ms for the owner's chunk, and the leader sends certificates only just before it would withdraw.

Early tips stay. At n = 32 they gave 495 ms against 687 with no downloads, and 659 against 875 with them.

## Eight instances at once: not taken

With W = 8 in place of 4, a batch waits half as long for the next proposal: 639 ms against 703 at n = 32. But it doubles the votes, and a member on 10 Mbps has no room for them.

| 43 of 128 links drop, once it has settled | p99 of the fast members, s | of the worst slow one |
| --- | ---: | ---: |
| W = 8 | 3.7 | 9.2 |
| W = 4 | 1.8 | 3.4 |

The tail matters more, so W stays 4. It is a rule of the cluster file, so a consortium with no thin links can choose 8.

## Deleted

- The average of each voter's delay. The age of its oldest unanswered offer says the same.
- The mesh's own round trips, and retrieval's distances. Pings are the one measure.
- The pause of early tips when one lane was late, which one slow lane kept on for good.
- Turns for chunks, which their owner paces anyway.

One deletion was a wrong guess. Offering every batch to everybody is best on a good day, but a thin uplink has no time for it, so that rule is back.

The policy now gets a shared reference to what it reads, has its own random numbers, and answers with plain values. Retrieval's policy still has its wider interface.
