# Cohorts, and not looking back twice

*This page describes commit babd862, which was never released.*

## The problem

A reader that starts in the middle must look for earlier copies of each payment, back to where its validity began. After [late-readers](late-readers.md), two things were left.
A tiny payment with an old validity, under the busiest topic, still cost a reader all that this topic had in 32,768 slots. And only the exporter remembered a look back. In
the outside check, two payees that followed the whole log and changed gateways every few seconds never caught up, since each new read began its look back anew.

## Bounding one payment's cost

To count a payment, a reader needs proof that it has no earlier copy. Only the last of these was built, and the figures for the others are arithmetic, at 150,000 payments and 185 slots a second.

| | what is wrong with it |
| --- | --- |
| Nodes decide which copies count, and commit to that in the leaf | It ends all looking back. But every node that downloads would keep 26 million hashes, or billions under a flood of tiny payments, and a new mirror would need 32,768 slots before its first. |
| Signers answer "is there an earlier copy?" | The gigabytes move to their disks, and any reader can ask. |
| A validity ends after so many bytes of log | 512 MB are 14 s. |
| A second tree for each batch, sorted by the payments' hashes | This is the tightest bound. It takes a new kind of proof, another tree to hash for every batch, and 32 bytes a payment on the disk. |
| **List each payment under one more topic: its validity** | Payments that share a validity are downloaded together. |

All copies of a payment have one validity, and the envelope's first 18 bytes hold it. So those bytes are the topic, the payment's **cohort**, and no proof, message or verifier changed. Honest payers use one
head for at most 10 s, so an honest cohort is no larger than an honest look back. A liar can make a large one only by sending all its bytes. The topics root changed, and so did the versions of the wire and the disk.

A fixed limit of 16 such looks went too, since the 17th tiny payment forced the whole log. A reader now counts what the cohorts' proofs have cost, and reads slots whole only once that is as much as those would cost.
**A wrong guess** was to turn that into a number of cohorts. Honest payments that were a little too old then used the number up, with looks that cost almost nothing.

A third list for each payment would have made outlines half as large again, and every late reader read a whole outline. So places are now counted from the one before, and a reader reads only its own.

## Not looking back twice

| | what is wrong with it |
| --- | --- |
| keep the cursors of a gateway's streams too | A payee that comes back has moved on at another gateway, so no cursor fits. |
| memos of all that reads return, as in the exporter | A dropped look back returns nothing. And a gateway would write 5 MB a second to the disk that its payments wait for. |
| a memo for each page of a look back, in memory | This was built first. A restart loses them. |
| **the same, as files** | A restarted reader may look back once over slots that it had followed. |

A look back cannot know which copies counted in its slots, so its memos list all valid copies. That serves as well, since either way the payment has counted before, and it depends on no other slot.
A wrong memo would be a double payment. So each has a hash of its contents, and names its cluster, topic and slots. Once memos outlive a process, they must name their signers too: a firm that catches its signers
lying and names others must not go on believing the old ones.

## What it bought

The script of the independent review, with two rows added. Four validators on one busy machine of 32 cores, with disks in memory, and one run each. A gateway is offered 50,000 payments a second for 75 s, which makes a log of 1.2 GB
in about 6,500 slots. Half of the payments have one topic.

| | in the review | before | after |
| --- | --- | --- | --- |
| sixteen payees that started 15 s late, 10 s later | falling behind | at most 3 slots behind | at most 8 |
| a tiny payment that was valid from slot 0, with no topic | 2.4 GB | 23 MB | 23 MB |
| the same under the busiest topic | | 596 MB | 23 MB |
| the same again, by a new process with `--memos` | | 597 MB, with no such flag | under 0.5 MB |

Of the 23 MB, 16 are the sample from which the reader judges that the whole look would be too long.

## What is left

- A cohort needs signers. A reader of the whole log that names none, where f + 1 validators do not keep up, reads the whole log from where those have got to. So does one whose servers stall it for 10 s.
- Some hundreds of tiny payments with different validities still force a reader through 32,768 slots, once.
- Slots in a node's archive have no outlines, so each late reader of those costs it whole batches. By default nothing is archived.
- **Not measured:** a real hour, a cold disk, and a look back of all 32,768 slots at the full load.
