# A gateway paid twice on an empty, old or copied folder

## How it showed

An independent review retried a paid key at a gateway on an empty folder, on a backup, and on a second copy. Each paid it again, and logged nothing.

## Cause

A missing outbox was made anew, and nothing told a folder that another had paid in its name. The log shows such payments, but anybody can write to any topic.

## Fix

Only `--new` makes an outbox. Each stamping leaves a seal with a MAC in the log, which the gateway follows, and one that it has not made ends its paying for good. A folder with another
inode or birth time first reads its seals up to the head, once before it takes a key and once before it stamps. A folder remembers each of its runs and not only a
serial number, or a backup could hide the original's seals by making as many. Seals ride on payments, so that they are saved with them and readers see nothing new.
A backup that is put back in place looks like a restart, so it could pay before it had read the first seal, until [restarts were checked too](backup-put-back-in-place.md).

An independent review of this found two more faults. A moved folder read its seals only by topic, so it never paid again where fewer than f + 1 validators download. It now turns to whole slots,
as a search does. And a seal that no payment had room for went in a stream of its own, so a payment could be answered while its seal was lost, and a backup then paid it again in silence.
[A later fix](backups-that-raised-no-alarm.md) mends that, and the other cases in which no alarm came.

## Test

`crates/cli/tests/cluster/gateway/folders.rs`, and `standing.rs`, `false_alarms.rs` and `first_format.rs` in `crates/gateway/tests/outbox`. Paying before the alarm has a test that is expected to fail.

## Cost

The outbox has format 2: an older one is converted at its first start, and an older release then refuses it. One payment of each stamping has two more topics. Each gateway
follows a topic, so its validator indexes the whole log for it. A moved gateway pays nothing until one validator has downloaded, and it has read, all slots since it last followed that topic.
