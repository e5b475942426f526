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
