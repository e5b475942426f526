# Any outbox may be a backup whose original has cancelled a key

**Found by** reasoning about [the last fix for backups](bug-backup-whose-original-only-cancelled.md). It was a known issue.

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
| **Ask the operator.** | Chosen. The backup and the log are byte for byte those of a true outbox that stopped at that moment, so nobody else can know. |

## The fix

Without `--true-outbox`, an import ends in a step of its own. The outbox then answers its settled keys, and is otherwise one that lacks keys. The 503 names the flag, and one start with it finishes the import for good.
Signs of a backup still overrule the flag, since it may have been left in a unit file. An import that 0.3.0 has searched needs no flag.

## What it costs

The upgrade from before 0.3.0 has one more flag in the step that already changes the gateway's flags. It is needed again if `imported/` is damaged within `--keep-hours`.

## The test

`an_outbox_pays_nothing_until_the_operator_says_that_it_is_no_backup`.
