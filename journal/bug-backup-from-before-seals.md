# A backup from before seals paid again what it had found

## How it showed
An independent review started a backup of an outbox of 77a5a8b. It raised its alert for a payment that its original had made since, and then paid the retry of that key again.

## Cause
That format has no secret, so [such a payment may be a stranger's](bug-backups-that-raised-no-alarm.md), and may neither stop the gateway nor take the key. So it was only counted.

## Fix
A converted folder stamps nothing until it has read its own topic to the head. Each valid payment there with an unknown key gets a note: its position, under a hash of its key, data and topics.
A draft with the same hash is settled by that payment's receipt. A stranger who guesses all three has only made the payment, and any other guess changes nothing.
Notes are records of the history, so they are synced, indexed, counted and forgotten as keys are. An index of their own would have needed all that again.

Notes are bounded by the disk budget, or a stranger could fill the outbox. A backup in whose name the log was flooded beyond that bound can still pay twice, which is a known issue.
The other choices at the bound are to wait, or to search the log for each new payment, and both would let a stranger hold up every gateway that is upgraded.

An independent review found two faults in this. A stranger's payment in two outboxes' names was noted by both, so two firms could be told "saved" for one payment. It now gets no note.
And a receipt had 5 s to arrive, or 30 s without failover, so a large one on a thin link held up all payments for ever. Each try now gets twice as long as the last took, up to three minutes for a validator.
Any gateway had that limit for the first copy of a payment that it had sent again, which then stayed pending. There the wait grows only up to a second for each 5 KB of payments.

## Test
`conversion.rs` in `crates/gateway/tests/outbox`, with a power cut at each write. In the cluster tests, `a_backup_from_before_seals_does_not_repeat_a_payment_that_it_has_found` and the five after it.

## Cost
After an upgrade new payments wait for that reading, and so for one validator to download to the head. A folder that 710e52e had converted downloads all payments that it remembers.
Once there is a note, each new payment costs two more hashes and lookups, and a repeated one holds up later ones while its receipt is fetched. A stranger can take about a tenth of `--disk-mb`, once, for `--keep-hours`.
After a slow try at a receipt has failed, a validator that hangs holds up the next one for that longer wait.
