# Attacking payments

Somebody who had written none of it attacked envelopes, topic proofs, the gateway, the export, the Python package, the lanes' quotas and the alert for a
stolen key. They played a lying validator, a lying server, another client and a crash. Each finding has a test that failed before it was mended.
Figures are from a shared machine.

No way was found to make one envelope count twice, to void it, or to have it called expired and yet count.

## What broke

**One liar could stop every reader for good.** A reader failed once 64 million payments were valid at once. By arithmetic, one lane at its default quota of
128,000 a second makes so many in 500 s, and they stay valid unless the log adds 66 slots a second. Anybody can write to any topic, so that stopped payees and exports too. A restart met the
same slots, so it failed again. The Python package had no limit, and a gateway had one for each of its 64 reads.

| option | verdict |
| --- | --- |
| A limit for each lane in the counting rule | An honest payment could be void because of its neighbours, and a reader of one topic cannot count a lane. |
| Keep the hashes on a disk | The library needs none today, and a liar would fill that instead. |
| **Read more, and remember only a stretch of the log** | Chosen. The reader notes the payments ahead, strikes those with an earlier copy, and reads the stretch again. It changes no rule, and costs nothing without a flood. |

The readers of one client now share the limit. Tests compare readers that may remember 0 to 1,000 payments with one that forgets nothing. A flood of the real size was not run.

**A gateway gave a position at which the payment does not count.** If it could not find the first copy of a resent payment in 10 s, it answered with the later one, for good. That took no liar: with three of four
validators not downloading, it said slot 4 for a payment that readers see in slot 2. The tests had set that limit to 600 s. Now there is none, and the payment stays pending.

**A liar could hold a search for hours,** by serving one true slot every few seconds. Without the limit above, that would have held a gateway's payments. Validators now take turns of 10 s at any read that names its end.

**`submit --lines --key` paid twice after an edit.** A line's key is its number. With one line put in front of two that were paid, five payments counted. The command now keeps a hash of each line, and stops at one that differs.

**A liar's batch cost every validator 415 MB.** The topic index made several allocations for each topic. It is now three flat arrays, and has the same root.

| making a slot's leaf | before | after |
| --- | ---: | ---: |
| 7.7 MB with 1,080,000 topics, in no order | 2.8 s, 415 MB | 0.85 s, 125 MB |
| each of 800 payments with 100 topics, best of 300 | 647 ns | 617 ns |

**A thief could hide the rightful process.** A hello was ignored if any other had ended during its handshake, and a thief can connect all the time. Each process is now compared with each other one by what its handshakes prove.

**Over HTTP, a topic that is not UTF-8 became another.** The validator answered for that one, so a raw read missed payments, and the Python package would have called an honest validator a liar.

**The gateway's disk was said to last for 230 payments a second.** That was worked out from the size of a record at high rates. These are bytes for each payment of 250, sent one by one over HTTP:

| validators | at 5 a second | at 230 a second | so 10 GB and 24 hours allow about |
| --- | ---: | ---: | ---: |
| 4 | 801 | 1,077 | 100 a second |
| 16 | 1,093 | 1,731 | 65 a second |

The size is reasonable, since a record must give the same receipt again with no validator in reach. The guide was corrected, and the format was not changed.

## What held

These were attacked by reading the code against the rules, and no tests were added for them.

- **A false topics root** cannot come from a batch's owner, who signs none. Validators compute it from the judged batch, mended or not. A page receipt has none, and needs none.
- **Topic proofs** fix the index's size and each leaf's place, so a list cannot be shortened, moved, or hidden between neighbours.
- **"Never"** rests on a head that answers the reader's challenge, and on a read that covers every valid slot. A late receipt alone is never taken for it.
- **The outbox** syncs an envelope before it is sent, and an outcome before it is given. A key that a restart brings back from an old segment has its old envelope, and so its old outcome.
- **The export** moves its rows and its position in one transaction, under a lock.
- **Python and Rust** parse the same envelopes and count the same copies. They differ in two harmless ways. Python passes over junk in the unused fields of the proof of an empty index, where Rust refuses what is
  not of the right type. And for a lifetime that is never valid it says "expired" at once, where Rust waits for the expiry.
- **Quotas** bound what blocks order, whoever voted. A validator that returns after a long time skips those blocks, and so does not hold them against honest lanes.

## Tests that had been changed

| change | as strict as before? |
| --- | --- |
| The lab's payers fetch a head before their load begins. | No: it took a burst at the start out of `thin-payee-16`, between [two misses](../decisions/reading/topics.md#a-reader-on-5-mbps) and three passes. It has since been undone, so the scenario has its burst again, and misses its bound of 5 s in some runs. |
| The simulator counts a transaction's copies for each lane. | Yes. A second copy in an honest lane fails as before, and so does one in a lane that was not handed it. Only an honest copy after a liar's is now allowed. |
| A helper of the gateway's crash tests may return "expired". | Yes. The older test still fails for any such answer. |
| A bound for validators that drop submissions went from 8 s to 9 s. | No. At 8 s only 94.6% were saved, so it hid a slower failover. A validator that is overtaken, and has accepted nothing for its grace, now gets no second grace. The bound is 8 s again. |
| The lab missed a copy that counts one slot after its expiry. | Its checker was right, but its test seldom had such a copy. It now has four more loads with short lifetimes. With that fault put into the reference, it failed five times in five. |

## What is left

- A payment that a gateway sent once is answered from its receipt. If a liar has put a copy before it, readers see that position. To exclude that, every answer would have to wait for f + 1 downloads.
- A follower stays with a liar that trickles, as [payments.md](../../docs/payments.md#reading-by-topic) says.
- A lane full of topics still costs each downloading validator most of a core at the default quota. Only a lower quota of transactions bounds that.
- A thief that learns the owner's process id from a lying peer, or shows 32 new ids before the owner is back, is not noticed by rule M7.
