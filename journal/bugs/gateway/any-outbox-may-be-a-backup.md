# Any outbox may be a backup whose original has cancelled a key

**Found by** reasoning about [the last fix for backups](backup-whose-original-only-cancelled.md). It is open.

## How it showed

An outbox from before 0.3.0 is backed up. Its original is restarted with a short `--lifetime`, answers a key with 410, and saves nothing more. The backup is then upgraded, passes for whole, and pays that key.

## The cause

The import assumed that the original had kept at least half of the backup's lifetime. But a lifetime could be one slot, counted from a head that was 10 s old.

## The options

| option | verdict |
| --- | --- |
| Assume a lifetime of one slot. | That doubts nearly every outbox, and is still no proof, since the head could be stale. |
| Compare the folder's inode and birth time. | A snapshot keeps both, and 77a5a8b stored neither. |
| Pay pending keys only on a retry. | A retry of the cancelled key would still be paid. |
| Ask the operator. | We built this, as a flag without which every outbox lacked keys, and it closed the hole. We took it out again: no true outbox would then pay after an upgrade by the manual of 0.3.0. |

## Why no other fix is possible

A payment that expires before any validator has ordered it leaves nothing in the log. So the backup and the log are byte for byte those of a true outbox that was stopped at that moment, and a gateway must treat both alike.
Either the true outbox does not pay unasked, or the backup does.

## The test

`a_backup_pays_no_key_that_its_original_could_cancel_with_a_shorter_lifetime` is expected to fail.
