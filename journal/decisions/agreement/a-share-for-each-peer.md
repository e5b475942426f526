# A share for each peer

*This page describes commit babd862, which was never released.*

## The problem

An independent review tried eight new lies, and each did harm. Four were of one kind: a peer or a client spent something that
was nobody's in particular. These are its figures, for 16 validators on kernel links of 200 Mbps, with five liars.

| the lie | what was shared | the harm |
| --- | --- | --- |
| bytes that nobody asked for | the downlink: the bulk connection had no limit, and the other two allowed 510 Mbps | reading took 48 s |
| clients that ignore their windows | one pending queue | 85% saved, with a p99 of 10.6 s |
| mended and tiny batches | readers' downloads, of which the quota saw only the length | twice the download. At n = 128, 42 KB for a batch of 4 bytes |
| one true certificate after another | the ordering thread | up to 0.91 cores at n = 40 |

There were budgets, but each peer had the same one however many could lie. So we went through every input, and wrote down
what it steers and what f liars get from it. That table is docs/liars.md.

## The choices

None of the rejected options below was built. They were turned down by the reasons given.

**The downlink.** Each connection has a rate for bytes without credit, which is a fixed sum divided by f. The chunks connection
follows the peer's own quota, and no longer the largest one.

- Hanging up on a peer that sends garbage would stop this lie, and not the next: valid messages fill a link as well.
- Shares that follow the estimate of the link would suit thin links better. But liars have a hand in that estimate, and it would be one more feedback loop.
- Our first thought was to charge every byte that pacing calls unpaid. An honest source sends those all the time: it finishes the part
  that its credit ends in, and hears late that credit was taken back. So a part is free if it *begins* within the most that was ever granted.
- Counting frames is not enough, since TLS lets a sender pad each byte to 16 KB. Bytes from the socket that no frame explains are charged too.
- The TCP window is clamped, where a small receive buffer would be simpler. That would turn off the kernel's tuning for good, also for an honest peer that was over its share once.

**The processor.** Two things work together. The budget of requests is 1,600 / f a second, but at most 200, and a needless
certificate costs ten of them where it cost two. And each thread serves whoever has had least of its time.

- A budget alone needs a right price for every kind of message, and a wrong price was the fault.
- Taking one message from each peer in turn, as before, gives an honest peer 20 messages a second if 42 liars each send ones of 1.18 ms.
- A hard limit on measured time would stop an honest leader, which needs many times the usual share, and anybody on a busy machine. Turns stop nobody while the thread has time.

**A lane's clients.** Each has its own queue, and a batch is filled from the one that has had least. Equal parts were our first
design. In the review's scenario they would leave a member's own gateway a sixth of its lane beside five guests, where it needs over half. So a
client has a `weight`. We did not rank clients by whether they heed their windows: an honest one is refused too when the log stalls.

**Batches.** A header does not show whether its batch must be mended. Charging every batch as if it did would halve every honest
quota. So a batch is charged its length, but at least its Merkle paths, and a validator that finds it unclean charges the rest then.
Validators that do not download never charge that, and the table says what follows. The second download also fetched two chunks from each peer that had
already judged the batch, and now fetches one unless that fails. Skipping the first download for a lane that has lied would save more, but a clean batch
of such a lane could then not be read after its release.

## What was measured

In the simulator, a liar at its quota for a minute gets about half as many mended batches into the log as clean ones
(`crates/sim/tests/stories/quotas.rs`).

The runs below had kernel links, the dev profile, and one run each. **The machine's 32 cores were full with other work throughout,** at a load average of
260 to 440, and no run met its scenario's bounds on time. Only the bytes, and the largest differences, mean anything.

| `floods-16` | before | after |
| --- | --- | --- |
| a downlink carried, on average | 133 Mbps | 75 Mbps |
| of which wasted on the bulk connection | 69 Mbps | 7 Mbps |
| dropped going down, at the median link | 21.9 Mbps | 0.05 Mbps |
| saved of 20,000 a second | 5,277 | 19,174 |
| p99 of saving, and of reading | 88 s, 99 s | 13 s, 15 s |

In `costly-16` the p99 of saving was 41 s before and 10 s after, but the load average was 440 against 300, which may explain all of that.
In `rude-guests-16` about a third of the guests' junk got into the log, which is what the members' gateways left of the lanes. The gateways saved 17,539 of 20,000 a second, with a median of 1.5 s.

A release build missed those bounds too, at a load average of about 315: its p99 of saving was 37 s in `floods-16`, 23 s in `costly-16` and 11 s in
`rude-guests-16`. To tell the machine from the liars, three runs were then made at the same time, at 280 to 420:

| five validators | saved a second | p99 of saving |
| --- | --- | --- |
| crashed | 7,918 | 61 s |
| `floods-16` | 8,233 | 69 s |
| `costly-16` | 7,391 | 67 s |

So the machine alone explains the misses. That does not show that the bounds hold on an idle one.

Nothing was run with 128 validators, so it is arithmetic that an honest peer keeps within its shares there. The narrowed window was not measured apart from the rest.
