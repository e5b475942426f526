# Damage to the outbox's last record passed for a torn tail

## How it showed

An independent review cut the power after a payment was stamped, and flipped a bit in that record. In 9 of 20 trials the key got a second envelope.

## Cause

The mark that tells damage from a torn tail was synced only by the next sync. A validator has a second copy and its peers for that case, and an outbox has neither.

## Fix

`RecordLog::sync` syncs the mark too, before anything is sent or answered. Such damage now stops the start, like any other.

## Test

`a_damaged_last_record_after_a_power_cut_does_not_pass_for_a_torn_tail`.

## Cost

Each group commit of the outbox takes two syncs of a file where it took one.
