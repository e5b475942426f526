# Keys across the cut-over: keep them all, and read them beforehand

## The problem

[A confirmation paid a key twice, and without it a busy gateway stopped for a day.](../../bugs/gateway/a-confirmation-paid-a-key-twice.md)
[Nothing proves](../../bugs/gateway/two-wrong-clocks-before-the-cut-over.md#why-no-rule-can-do-without-it)
a key from before protocol 5 old until one retention after the cut-over. That proof assumes that the
folder has no room for all keys, so the way out is room.

## Room

| option | verdict |
| --- | --- |
| Believe that what the earlier release has forgotten was old. | It believed every leap of its clock, so that pays twice. |
| Have the operator raise `--disk-mb` for a day. | Whoever misses the step stops for a day, with a disk that may be nearly empty. |
| Keep only a filter over the old keys. | It takes 2.5 bytes a key instead of 105. But a retry could not be answered, and one new key in 3,000 would wait for a day. |
| **Keep them beside the limit, as far as the disk has room.** | Chosen. An earlier outbox is kept in the same way. |

I first added their bytes to the budget. A twelfth of the budget is a margin, so a long past would have
left no room for new keys. They are now left out of both sides. They all expire at the same beat, and
each forgotten segment rewrites the label, so they go one segment for each round of housekeeping.

The cost is that for one retention a folder can exceed `--disk-mb` by 105 bytes for each key that its
account has ever used, and that its index takes 2.5 bytes of memory for each.

## Time

A folder that has forgotten keys must read the whole chain, and takes no new key meanwhile. To avoid
that pause, the new release fills an empty folder while it waits for the cut-over, as a standby that
signs nothing. That needs no new command. It also tells whether the disk is large enough by trying,
where an estimate from the slots would be wrong for a firm whose load has changed. On the earlier
release's folder it only reads the label, and says whether another is needed.

## Why `--forget-earlier-keys` stays

In a cluster from before 0.3.0, that flag says that no key of an old outbox which the folder lacks will
be retried. If that is false, such a key is paid again, or after its 410.

| attempt | why it fails |
| --- | --- |
| Delete the flag. | Every imported outbox, and every new payer of such a cluster, would wait for one retention. A charter that states a short retention ends that wait, and is the same claim under another name. |
| Find the account's old keys in the log. | An unsigned payment names no account, and only the outbox knows its own topic. With a backup of the outbox the import already does this, so no key is paid twice then. |
| Refuse every key that any firm has ever paid unsigned. | Each empty folder would download all firms' unsigned past before its first payment, and would refuse keys that another firm happened to use. A key that got 410 would still be paid. |
| Find the keys that got 410. | [They have left no trace](../../bugs/gateway/any-outbox-may-be-a-backup.md#why-no-other-fix-is-possible) outside the lost outbox. |

So half of it cannot be closed at all, and the other half only at a cost above that of waiting. Without
the flag the gateway waits, and is right. It is a known issue with an expected failure.
