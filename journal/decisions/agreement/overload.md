# Overload costs time

**A validator that is short of processor time now falls behind with the lanes alone. The cluster makes fewer batches and blocks, keeps its leader, and recovers within seconds.** The rule is V8.

## The problem

128 validators on eight cores, and 512 on 128 machines, decided no block at all. Runs of 32 collapsed when their host lost a third of its processors. Earlier patches, which only sent fewer repeats and lengthened the timers, had saved no transaction.

To see why, the simulator's `Machine` got a processor. Messages wait for it in the mesh's own order (`net/src/turns.rs`), and each signature, message, chunk and poll has a cost. Those of signatures are [measured](code-and-signatures.md), and the others are estimates.
A voter among 128 then takes about 320 ms a second, where real ones have taken 240 to 420. One processor stands for all of a validator's threads, which is harsher than a machine is.

At a tenth of the speed, counts of the messages showed this chain:

1. Votes and pings queued behind offers, so the leader seemed silent and was deposed.
2. Every voter verified every late certificate, and forwarded it. The leader got 1,000 to 1,400 a second, and had time for nothing else.
3. Owners repeated all their unordered certificates to everybody, which was up to 400 messages a second for each validator.
4. The next leader verified hundreds of certificates before it proposed. Its proposal was then too old for a vote (T2), and the views became asynchronous.

## In the simulator

Validators on four continents are slowed for 20 to 24 s, while 20 gateways pay. Each cell is one history. A median counts only what was saved meanwhile, which flatters a collapse.

| 32 validators, slowed | before: longest stall, s | median / p99, s | after: longest stall, s | median / p99, s |
| --- | --- | --- | --- | --- |
| 3 times | 6.6 | 6.4 / 15.3 | 0.15 | 0.75 / 1.05 |
| 5 times | 6.4 | 13.9 / 18.0 | 0.25 | 1.85 / 3.25 |
| 10 times | 16.3 | almost nothing saved | 0.8 | 3.0 / 7.1 |

Before, all three reached asynchronous views. After, none left view 0, and waits were back under 1.5 s within 1.3 s of the processors' return. The model charged more for a vote's stamp in the runs before, so the next table's last row is the fair comparison.

### What each rule gains

16 validators are slowed 15 times for 20 s, and one rule is left out at a time. About 4,000 payments are sent. This is one seed, so differences of a tenth mean nothing.

| left out | saved | median / p99, s | longest stall, s | highest view |
| --- | --- | --- | --- | --- |
| nothing | 3,297 | 4.3 / 9.3 | 0.5 | 0 |
| **noticing the overload,** and so all of V8's table | **438** | 8.8 / 18.6 | **5.6** | **3** |
| **control messages ahead of offers** | 3,222 | 4.5 / 9.7 | **4.4** | **2** |
| half as many blocks, and twice the time for leaders | 2,962 | 5.7 / 11.9 | 1.3 | 1 |
| no early tips | 2,843 | 4.9 / 10.8 | 1.4 | 1 |
| no verifying ahead, and dropping overtaken offers | 3,089 | 5.4 / 11.6 | 1.1 | 0 |
| fewer batches | 2,989 | 5.3 / 10.4 | 0.7 | 0 |
| only the square in their intervals | 3,009 | 5.1 / 10.7 | 0.7 | 0 |
| fewer pings and roll calls | 3,130 | 5.2 / 11.3 | 0.9 | 0 |
| a leader that spares its own vote | 3,451 | 4.7 / 9.8 | 1.4 | 0 |
| no repeats to peers that are behind | 3,269 | 4.4 / 9.7 | 1.0 | 0 |
| a timeout that follows late pongs | 3,362 | 4.2 / 10.5 | 1.0 | 0 |
| **all rules** | **61** | | **16.8** | **4** |

Fewer forwarded certificates, trust in later leader views, and patience with a quiet leader changed nothing in that history. They act once a view is late, which is steps 1, 2 and 4 above.

## On real processes

`starved-32` ran twice with kernel links on a quiet machine of 32 cores, and passed both times. The build before was not run there.

| | measured | bound |
| --- | --- | --- |
| p99 with two thirds of the time, ms | 831, 791 | 1,500 |
| longest stall, which is with a tenth of the time, ms | 770, 890 | 10,000 |
| p99 from 15 s after that, ms | 591, 607 | 1,000 |

With a tenth of the time, 24,600 and 30,900 of 41,000 payments a second were saved, at medians of 4.9 and 4.2 s. One of the two runs changed its leader once.

## Wrong guesses

- *Putting agreement first is enough.* With only that, late pongs and fewer repeats, 32 validators at a tenth still reached asynchronous views and stalled for 7 s. A leader that is behind with its offers must verify a certificate for each. That work then goes first, and arrives as fast as the others can vote.
- *The delay of votes can steer the batches by itself.* Full links delay votes too, and fewer batches do not help those. So it counts only while threads are never idle.
- *An unanswered ping should count with its whole age.* The leaders' time then grew through every partition. It now counts only up to the peer's last message.
- *An overtaken offer can be dropped in silence.* Its owner then takes that voter for overdue, and leaves it out for seconds. That cost a good day its early tips, so the owner is now told.

## Not done

- The last leader view can still be ended by complaints. No history needed that changed.
- Nothing was run above 128 validators, in the simulator or outside it. A proposal that waits 2 s for its voters' threads still gets no vote (T2), and 32 validators at a twenty-fifth reached view 2 in an earlier build.

## A voter's fixed cost

It was not halved. This is the floor at 128 validators, 280 batches and 12 blocks a second, by arithmetic from the simulator's counts of messages.

| | ms a second |
| --- | --- |
| a vote, the owner's signature and the chunk's hashes, at 0.27 ms a batch | 75 |
| two votes and two certificates for each block | 33 |
| the certificates of its own lane | 8 |
| 3,300 messages in and out, at 15 to 25 µs | 50 to 80 |
| **all** | **165 to 195** |

So 120 ms is out of reach at that rate of batches. `cluster_batches_per_s = 140` would take off about a third, and add about 70 ms to the median of forty firms. V8 makes that trade only when it must. A profile of the simulator at 128 showed no function of the protocol above about 2%.
