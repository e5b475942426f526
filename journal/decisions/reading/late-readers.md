# Late readers, and looking back

*This page describes commit babd862, which was never released.*

## The problem

An independent review started sixteen payees late. A validator made each slot's topic index anew from the whole batch, for each of them, at 170 MB/s
in all. So at the full load four late readers would never catch up. It also sent one transaction of 26 bytes whose validity had begun long ago,
and made a reader of the whole log download 2.4 GB to look for an earlier copy. That began anew at each restart, so an exporter that was killed often wrote nothing.

All figures below are from four validators on one machine of 32 cores, with disks in memory, at a load average of about 300. So trust the bytes, and not the seconds.
A gateway is offered 30,000 payments a second. Half have one topic, and the rest are spread over 50.

## An index on the disk

Only the last was built.

| | what is wrong with it |
| --- | --- |
| late readers share one pass | Readers that are late by different amounts share nothing. |
| a second copy of the payments, sorted by topic | One read a slot, which suits a cold disk best. But a gateway's payments have two topics, so it would triple what is written. |
| files of places beside the log | They need a recovery, a budget and a thinning of their own. |
| **an outline at the end of the batch's own frame** | A read for each few payments. |

The outline has each topic's hash and the places of its payments. Judging a batch computes those hashes anyway. The frame's decoder ignores what follows an entry, so the
format did not change, and a log from before is read the slow way. A read of a part cannot use the frame's checksum. It need not: the node computes the topics root as the reader
will, and falls back on the whole batch if that is not the leaf's. A test flips every bit of a frame.

| sixteen payees start 40 s late, each with 1% of the log | before | after |
| --- | --- | --- |
| slots behind at first | 1,018 | 1,135 |
| after 4 s | 1,067 to 1,078 | 4, like a payee that was never late |
| after 30 s | 1,060 to 1,073 | |
| read from the log for topics | 1,944 MB in 30 s, with no end | 408 MB in all |

408 MB is more than the 16% of the log that they wanted. Each reads a slot's whole outline, and payments that lie within 4 KB of each other are read in one piece. **Not measured:** a real hour, and a cold disk, on
which each payment can cost a seek. Slots in the archive still take the slow way.

## Looking back

[Cohorts](cohorts.md) have since replaced the look by topic that this section describes, and mended its miss.

All copies of a payment have its topics, so a reader of the whole log can look for one payment by topic. That needs [signers](signers.md), so it is
the exception, and the whole log remains the way out.

**A wrong guess.** The first version went by topic for a payment whose validity began over 2,048 slots back, which is about 10 s at 128 validators. Four validators made 20 slots a
second here, so the whole log was nearer than that. Now the reader starts on the whole log, judges from the first 16 MB how much that will be, and breaks off above 512 MB.

| downloaded by a reader that starts at | before | after |
| --- | --- | --- |
| honest payments | 45 MB | 33 MB, by the same method |
| one tiny payment that was valid from slot 0, with no topic | 675 MB: the whole log | 21 MB |
| the same under the topic that has half of the log | 675 MB | **365 MB** |

**The last row is a miss.** A liar can pick the busiest topic, or send 17 payments with different ones, and with a busy enough log that is still gigabytes, once in a reader's life. To end it, a slot's leaf
must prove that one payment is absent, which takes a tree sorted by the payments' hashes, and so a new format of the log. Sending a topic's hashes in place of its payments would save only a factor of eight.

## After a restart

| a reader stores | what is wrong with it |
| --- | --- |
| a snapshot of its memory | 400 MB at the full load, at each step of its position. |
| nothing, and the exporter asks its own table | Users delete rows, and a row lacks the lifetime and the gateway's topics. |
| its salted half hashes | Two exporters of one table have different salts. |
| **a memo for each step: the whole hashes of what counted** | 35 bytes a payment, so up to 900 MB at the full load, all of which a start reads. |

A memo is a fact of the log, and names its cluster, topic and slots. So either exporter may write it, and a stale, damaged or missing one only brings back the look back. What a reader
found before its very first slot is not kept, which matters only for 32,768 slots. Other readers keep [memos of their looks back](cohorts.md#not-looking-back-twice).
