# Agreed time, and statements

*A part of this design is superseded. See [The clock rules of protocol 5](the-clock-rules.md).*

## The problem

A bank closes its day with a statement, and the log had only slots. Nobody could ask for the payments from 09:00 to 17:00, or show an auditor that a list of them is complete.
Ordering is asynchronous, so no rule may wait for a clock. The change also had to roll through a running cluster. The rules are X16 and X20.

## Where time comes from

| option | why not |
| --- | --- |
| The leader stamps its proposal, and voters check it against their clocks. | Voting would depend on clocks, and a late message would look like a lie. |
| Every header has its owner's time. | Idle lanes would still have to send something, and every header and receipt would grow. |
| **Each lane seals an empty batch once a minute, whose nonce names that minute.** | Chosen. No message changes, so the wire version stays, and no voter checks anything. |

A block takes the highest minute that more than half of the lanes have reached. The (f + 1)-th highest would tolerate more late clocks. But then f liars and one wrong clock could move time to the year 9999, and time never falls.

A lane has the minute of its *newest* tick, and not its highest. Otherwise clocks that were each wrong for a moment, in different years, would add up to a majority.

**A new epoch inherits only the agreed minute.** The first design carried each lane's minute over. But the f liars of two epochs can be different seats, and at n = 7 their four false minutes are a majority.
Capping each at the agreed time mends that, and a minute at or below that time can never matter again. So each lane just gets the last block's minute, and the handover proof needs no table of them.

**A block has a minute only from the first tick on,** and not from the charter on. A validator that still runs the old release also computes and stores the new epoch's first block, and must get the same one.

**A wrong guess:** that a new cluster's ticks would always come before its first payment. They race, so a first entry could lack its time. Validators now seal nothing of their clients in epoch 0 until there is a time.

That wait had no limit at first, since the n − f honest validators are a majority. But at n = 4, two honest founders and one that votes and never ticks are a quorum, which would order nothing until the last founder starts.
So a validator now waits for at most 10 s after its own tick is ordered. Counting from its start would not do, since founders start hours apart, and the wait would be over before the race begins.

**Another number of seats** needs no rule of its own, since every lane of the new epoch starts at the agreed minute. Only the batch in a statement had to be judged by the code of its slot, and not by that of its acks.

## How a reader learns the time of a slot

Whole reads and attested pages have their blocks. A page that rests on a checkpoint has only leaves.

| option | cost |
| --- | --- |
| Send the blocks too. | About 190 bytes for each block, and order acks on old blocks, which a node asks for only 20 times a second. |
| Prove where each minute begins. | 1,440 such acks for a day, which is 72 s at that rate. |
| **Put the minute in the leaf.** | Four bytes for each slot. Chosen. |

The rows of the log's index have 129 bytes, which were just enough for slots up to 2⁶³. With the minute they are enough up to 2⁴², so no stored file changes.

With a time in every proven slot, a statement needs no proof of its bounds. It just has one slot before the period and one after it.

To find a time, a client could halve the log itself with order proofs, at about 30 round trips and 30 of those scarce acks. The node does that on its disk instead, and proves the result with one.
"Not yet" takes a barrier, or a liar could answer so with an old block and make the reader scan from there.

## What trying to forge statements has changed

- **Retired keys could have proven any later day to be empty.** H9 bounded only their blocks and slots, and two invented slots with early numbers can have any times. Their times are now bounded too.
- **A payer can sign a false topics root,** and a live reader then downloads its batch. An offline verifier cannot. Taking the mirrors' word would let them hide honest payments, and refusing would let one payer spoil everybody's statements. So the statement has that batch, once for each faulty key.
- **Slots without a time** would have been in no period. In a new cluster they belong to its first minute. In an upgraded one, a period must begin after that minute.

## What it costs

The two tables are from the simulator, with one seed for each figure, so they count messages and not processor time.

| an idle cluster of 128, for one minute | packets that a validator sends | blocks |
| --- | --- | --- |
| without time | 3,810 | 0 |
| ticks in turn, 8 ms apart | 7,044 | 18 |
| the same, and pings do not go on for 10 s after ticks (chosen) | 5,742 | 17 |
| that, but all lanes tick at once | 5,225 | 2 |

So an idle validator sends half as many packets again. Ticking in turn is the dearer way for an idle cluster. It was kept so that a busy validator is not asked for 128 votes at one instant, but that gain was not measured.

| batches ordered in the 4 s around a new minute | without time | ticks count as busy lanes | they do not (chosen) |
| --- | --- | --- | --- |
| the only busy lane of 128 | 54 | 54 | 54 |
| a light lane beside a heavy one, of 16, with a budget of 40 a second | 60 | 37 | 60 |

The first row was a wrong guess about who would suffer. A lane's share goes by its load, and the count of busy lanes only sets the least share. The test now has the second case.

A statement of 1,000,000 payments of about 200 bytes, from three mirrors on a busy machine, had 340 MB. Making it took at most 61 MB of memory. Checking it took 5 s and 47 MB, or 44 s and 84 MB in Python.

## Ticks and the payments of other lanes

Two policies took a tick for a batch like any other.

**Early tips (V5).** An idle lane seemed prompt by its tick of a minute ago, so a leader proposed its next one without a certificate, whatever had become of that link. Ticks are now no early tips.
These are the median and the p99 of payments in the 4 s around a new minute, in ms. The simulator had 128 validators on four continents and eight gateways, with one seed for each figure.

| the links of 42 idle lanes | without time | ticks as early tips | not so (chosen) |
| --- | --- | --- | --- |
| sound | 440, 580 | 440, 580 | 440, 580 |
| 0.5 s slower | 620, 840 | 620, 840 | 620, 820 |
| dead | 620, 840 | 640, 840 | 620, 840 |
| their offers reach only half of the validators | 440, 580 | 640, 1,460 | 440, 580 |

The guess had been that slow links would do the harm, by pausing all early tips. The simulator has no cost for processor time, and no run had all lanes busy.

**The batch limit** falls below the size of a batch that was certified late. For a tick that is nothing, so one late tick set a busy lane's limit to the least, from which it grows by a twelfth with each batch.
Empty batches no longer lower it. This was found by reading, and its gain was not measured.

## What a read by time takes

This is one topic, on four validators and a debug build on a busy machine. The figures are the range of up to three runs, in ms.

| | 1 payment | in a period | 300,000 payments | in a period |
| --- | --- | --- | --- | --- |
| `read` | 18 to 34 | 20 to 22 | 529 to 552 | 530 to 575 |
| a gateway's gRPC | 9 to 15 | 10 | 610 to 672 | 605 to 629 |
| its HTTP, parsed in Python | 6 to 9 | 5 to 6 | 2,117 to 2,332 | 2,328 to 2,669 |
| Python's `Client` | | 5 to 6 | | 776 to 1,071 |
| Python's `Gateway` | | 6 to 7 | | 4,409 |
| `statement` | | 24 to 26 | | 455 to 541 |
| `verify` | | 15 to 17 | | 689 to 772 |
| Python's `verify_statement` | | 2 to 3 | | 2,592 to 3,320 |

Python's `Gateway` spends most of its time making objects. A period that is still open takes a barrier, which made the small read 42 to 48 ms.
The reader's own clock could spare it that for an end that is far off. But a clock that is set back would then make a read of a finished day incomplete, so the barrier stays.

These trials also found that no statement could be made of a period before a cluster's first minute. Its writer stopped at slot 0, which has no time and so proves no end.
