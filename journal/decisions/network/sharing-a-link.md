# One estimate and one budget for each direction of a link

**The problem.** In 0.1, downloads had two delay controllers and dispersal a third, each with its own idea of the
queue. All were fitted to a queue of 100 ms. Behind 50 ms, downloads crowded out a slow member's votes. With 0.5% loss,
reading stopped. The only way to cancel a download was to drop its connection, so a validator reconnected hundreds of
times in a run, and up to a third of all downloaded bytes were wasted ([the baseline](../../measurements/baseline-0.2.md)).

**The choice** is rules B1 to B5. The mesh sees every byte, so it does all the pacing, in one pure state machine
(`crates/net/src/pacing`). Retrieval only says whom to ask, and dispersal only reads the estimate.

- *One signal:* the queue that nearly all paths have in common, from stamps on the control messages that travel anyway.
- *One loop:* with a queue, the estimate becomes what the link delivers. Without one, it grows.
- *One budget:* votes and chunks are charged to it and never wait. Downloads get the rest, by the receiver's credit.

The figures below are single runs with kernel links and 16 validators, on a machine that was busy with other work.
*The drop* is `third-slow-shallow-16` cut to 45 s: six links fall from 200 to 10 Mbps for 25 s, and 60,000 tx/s are offered.

## What we thought through and did not build

- **A rate alone, as in BBR,** needs no queue at all. But bytes behind a lost packet arrive in a rush, so the highest
  recent rate is too high just when there is loss, and its probes fill a deep queue.
- **Requests as the only pacing,** as in 0.1. A chunk or a batch cannot be split, and 500 KB from a near peer is 400 ms of
  a slow link. Credit paces bytes, and leaves requests free to be large.
- **Telling the own queue from the peers'.** 0.1 tried. It is not needed: if most peers have a queue, they are slowing
  down too, and it goes.

## What went wrong on the way

The first version passed `lossy-16` and nearly passed the deep queue at once. Every step after that was about shallow ones.

| saved in the drop, tx/s | p99, s | what was wrong, and what was done |
| ---: | ---: | --- |
| 24,266 | 20.7 | An overflowing link stalls most connections, and only fresh stamps were counted. Those were the lucky ones, so the queue looked empty. |
| 23,061 | 22.1 | An overdue stamp now counts as delayed. But a full shallow queue does not grow, and we had taken a queue that does not grow for a longer route. In 2.5 s it was forgotten, with the estimate at 107 Mbps. |
| 59,409 | 4.5 | The estimate follows delivery for as long as there is a queue, and a delay is forgotten at 3 ms a second and not 10. But about 3 MB that TCP had taken before the drop still held the link for 5 s. |
| 59,288 | 3.8 | Those bytes cannot be taken back without dropping the connection. `SO_MAX_PACING_RATE` makes them trickle, resent packets included. |

**A queue of 10 ms never shows.** Jitter is half of it. The drop saved 26,576 tx/s. We then counted stamps that had been
lost and sent again, and saved 22,336: a queue that is full for 1,500 bytes still has room for 100, so stamps slip
through. The kernel's own count of resent data packets does show it. With that as a second sign of a queue, the drop
saved 58,328, and 58,832 with the later changes. It needs over 5% loss on most paths, so a lossy network is not taken
for a full one. It also let us raise the threshold of delay from 8 to 15 ms, which busy machines had kept crossing.

**Slowing every socket to its share was wrong.** A thin validator's spare rate falls to nothing whenever it disperses a
batch. At 128 validators its sockets then took over a second for 2 KB, and readers gave up on it. Now only a socket that
holds far more than its share is slowed.

**Growing while the budget was *spent* was wrong.** Credit can be given and not used. The estimate ran to twice the link,
and then fell to half of it. It now grows fast only while the link *delivers* four fifths of it, which bounds the overshoot
whatever the delay of the feedback is.

## Whom to ask

| rule for a source's speed | readable, p99 | the worst reader's share of a 67 Mbps link |
| --- | ---: | ---: |
| what it sent lately, plus an even share | 5.4 s | 0.59 |
| what it sent for each second that it owed something | 2.1 s | 0.70 |

That is `readers-128` scaled to 32 validators. The first rule kept giving thin peers more than they could send, and
each time a reader waited for a timeout. The second run also had the growth rule above, and a failed source was no
longer trusted again until it had answered a duplicate.

- **There is no *busy* reply any more.** A saturated source is slow, and the asker measures that.
- **There is no relay tree.** Small batches come whole from their owners, which spreads evenly with no structure to fail.
- **The download buffer grew from 96 to 256 MB.** One late source holds a slot for about 3 s, and 96 MB were 2 s of the log.
  Slots enter it only shortly before their turn, so it is mostly empty.
- **Readers that keep up go first,** seven turns in eight. They are known by the age of the slots that they ask for. Serving
  strictly the newest first would let liars starve everybody.

## Whom to offer a batch to

0.1 cut a peer's share of the batches when its chunks were queued, and let it grow again: one more loop for each peer.
Now a peer's stamps carry its own estimate of its downlink, and the share follows from that and the log's rate. Peers are
ranked by how soon their *votes* come, and not their pongs, so a liar cannot look near without voting.

## Thin links among 128

All of the above was found at n = 16. At 128 `real-third-slow-128` still had a p99 of 20 s. A 10 Mbps validator there spends
4.8 Mbps on its chunks and about 3 on small packets to 127 peers, so it has little slack, and its queue holds 62 KB.

Earlier steps, each from a run at 128 in the model: a thin uplink may seal batches of the usual size, since each costs 110 KB
whatever it holds; it skips the offers that nobody needs; and chunks that wait in sockets count as a queue. Taking out the
batch timer's response to a late order halved the rate, to 72,300 tx/s. We had also guessed that a validator need not tell its
own queue from its peers'. That was wrong: many peers can have one at once, so a brief queue is now forgotten.

To see packets, we built a copy a quarter the size on one machine with the kernel's TCP: 32 validators that keep the intervals
of 128, 11 of them falling to 2.5 Mbps. Each row is one or two runs on a busy machine, and adds to the one above.

| change | p99, s | the worst thin node after 10 s | what the packets showed |
| --- | ---: | ---: | --- |
| none | 7.1, 6.6 | 9.9, 6.4 | 8% of *votes* were resent. One ping or certificate to everybody fills the queue by itself. |
| bursts are spread out (B4) | 5.4 | 4.6 | Now 0.7%. The allowance for broadcasts in the queue's estimate could go. |
| the other links at 24 Mbps, so that they are full too | 7.3 | 10.9 | Old credit kept the downlink overflowing for 8 s. |
| credit is taken back, offers give way to a queue, and lateness that all votes share counts against nobody | 4.1 | 6.5 | Before, an owner with a queue of its own found all its fast voters overdue, and turned to the thin ones. |
| growth speeds up gradually | 5.6, 4.9 | 5.1, 4.5 | The worst reader's share of its link rose from about 0.5 to 0.7, and resent data fell from 7 to 4%. |

The p99 of equal runs differs by a second or more, mostly by whether the leader is among the thin. Two things failed.
Growing boldly back to the last limit, as CUBIC does, overshot after every collapse (5.8 and 5.2 s, shares of 0.56 and 0.45).
Taking credit back whenever the estimate *halved* made ordinary dips feed on themselves.

[A collapse at 128](../../measurements/a-collapse-at-128.md) goes on from here. It also reverses one lesson above: every socket is now held to its
pace, which is four times its even share.

**The model tests are not robust.** They pass with their own seed. With 16 other seeds, 3 of the 28 failed at times (3, 9 and
2 of 16): 6 to 11 s after a collapse the estimate can still be a third of the link, or hold a queue of 80 ms.
