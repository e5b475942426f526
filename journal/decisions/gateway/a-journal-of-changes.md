# A key keeps its number, and the journal notes only changes

## The problem

[Cancellations killed a gateway](../../bugs/gateway/cancellations-killed-the-gateway.md), since each
cost as much as all that was pending. [One flipped bit](../../bugs/gateway/one-flipped-bit-dropped-a-pending-payment.md)
dropped a pending payment. Both needed another journal, so they share one new format, which is 3.

## Where a cancellation goes

| option | verdict |
| --- | --- |
| Keep moving it, merge the ranges, and drop dead links. | That ends the exponential growth, but each cancellation still stores its list's rest again. And a dead link ties later lines to earlier ones, so to drop it pays a line behind a conflict. |
| Never give a key another number, for any reason. | A batch would name a set of numbers instead of a range, and the queue would need an order of its own. A payment that cannot be uploaded would hold on to all later files and gaps, so the journal would need snapshots too. |
| **Cancel in place, and move keys only when the log has moved.** | Chosen. |

A move remains for a payment that had no meaning in its block, and for one whose upload keeps breaking.
No request causes either. It now passes a dead link's predecessors on, merges them, and deletes the link.

The replaced payment stays in memory and counts towards `--pending-mb`. My first plan dropped it. But
the journal still has it, so paying and cancelling large payments would have filled the folder with
almost nothing pending. Keeping it also shows that the list may go on if that payment wins.

## Waste

Files are deleted from the oldest pending key back. So one key that stays pending holds on to all later
ones that another gateway pays. I first planned a snapshot record for that. A move of all pending keys
does the same with no new record, closes the gaps in memory too, and frees the folders that 0.4.0 has
filled. It is due once the journal or the memory takes three times the pending bytes and a segment.

It waits until it recalls no batch. A healthy writer has such waste for a moment after each large
burst, and would otherwise take its own chain over. No waste grows while the oldest key is in an
unanswered batch, since another's batch kills that, and an outage no longer adds entries for the clock.
What a burst has left in the oldest file stays until its unanswered batches have counted.

More seeds of the property test showed that settled files went only with the next entry, which an outage
puts off, and that a power cut can bring deleted ones back. I first blamed the unanswered batches and
loosened the bound, which changed nothing, and is undone. A start now deletes such files.

## Reading on

A full folder downloaded nothing, though only that could settle its pending keys. Keeping the journal's
eighth of the budget free at all times would cost every folder an eighth of its keys. Instead a journal
with pending keys does not count against the room for reading, as far as the disk has room. The folder
can then exceed `--disk-mb` by its journal, until those keys are settled.

## What a lost entry costs

An entry used to list all pending keys, so any later one made up for a lost one. A lost change would
revive a payment that was cancelled, withdrawn, or paid in a batch that is forgotten by now. So each
entry counts the changes before it, and after a gap in that count no earlier key is believed.

## Damage

| option | bytes | syncs | verdict |
| --- | --- | --- | --- |
| a second file | twice | two | It also outlasts a lost sector, but every payment would wait for the slower of two syncs. |
| each entry twice in one file | twice | one | Both copies of a small entry share a sector. |
| finding the flipped bit from the CRC | the same | one | Wider damage in an entry of 1 MB passes for one bit once in 500 times, and the wrong payment is then paid. |
| searching for the next head after a bad one | the same | one | A payment's data could hold a forged entry. |
| **the head twice, and XOR parity over 16 pieces** | a sixteenth more | one | Chosen. A wrong repair passes the CRC once in 270 million times. |

## Earlier releases

A start rewrites the label first, so earlier releases refuse the folder by its format. They would
otherwise delete the journal's files, in which they find no entry. Files of formats 1 and 2 are read as
they are, and go once their keys have. No conversion needs room.

## What it costs

`cargo bench -p tidelog --bench gateway -- --seconds 7 --warm-up 3` ran four times on each side,
alternately, on 32 cores of an AMD EPYC. The later side also has the new ages of keys and the rule for
reused keys. Other tenants slowed two runs of each side. These are medians, with ranges.

| | before | after |
| --- | --- | --- |
| 250 bytes over gRPC, payments a second | 193,000 (164,000 to 221,000) | 188,000 (148,000 to 215,000) |
| the same, µs of the gateway for each | 9.5 (9.0 to 10.7) | 9.8 (8.6 to 11.0) |
| 250 bytes over HTTP with `--open 4000`, a second | 25,400 (18,000 to 28,400) | 24,500 (21,100 to 26,600) |
| 20 KB with `--group 10 --open 200`, a second | 5,000 (4,600 to 6,200) | 5,700 (5,200 to 6,100) |
| the same, µs of the paying thread for each | 108 (98 to 118) | 114 (108 to 117) |

Every median is within the earlier range, so any cost is below this noise. In the quiet runs, the paying
thread took about 10 µs more for 20 KB, which is probably the parity.

| on real processes | 0.4.0 | now |
| --- | --- | --- |
| memory after cancellations in a list of 100 | over 3 GB after five | 46 MB after eight |
| folder and memory after 150 cancellations among 10,000 lines | 1.1 GB and 2.5 GB | 3 MB and 74 MB |
| folder in an outage, with 200 payments and cancellations a second | 100 MB within a minute | 7 MB after 90 s |
