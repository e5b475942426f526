# A backup paid a key that its original had cancelled

## How it showed

It was left over from [the fix for backups](import-paid-a-cancelled-key.md), which needs a later payment of the original in the log. If the original had only answered 410 after the backup, the backup passed for whole.
It then paid that key on a retry, and even unasked if the key was pending in it.

## The cause

An expired payment leaves nothing in the log. We had concluded that nothing could be done, but had asked the wrong question. The import cannot know whether a key *has* expired. It can know whether one *could* have.

## The fix

A payment expired only after its lifetime in slots had passed, and the earlier release could verify no slot beyond the cut-over. So the import computes the first slot at which anything could have expired: the end of a payment that it has sent and not settled,
or half a lifetime after the last slot that it knows of. The half allows for a head that was 10 s old. If that slot's order proof is from before the cut-over, the outbox counts as one that lacks keys.

190bdfcc also stored its folder's inode and birth time, by which we could have doubted only copies. But a snapshot keeps both, and 77a5a8b stored neither.

## What it costs

A true outbox is doubted too if the old log went on for 16,384 slots without it, at the default lifetime. One of 77a5a8b is also doubted if it paid nothing for that long. It then refuses unknown keys until the operator gives `--forget-earlier-keys`, and pays its pending keys only on a retry.
New keys now wait for the whole search, and not only for the check of the seals.

## What remains

The lifetime is that of the backup's last payment. An original that was then restarted with less than half of it could cancel sooner. A lifetime could be one slot, so to allow for that would doubt every outbox.

## The test

`a_backup_whose_original_could_only_cancel_pays_none_of_its_keys`, which also has the same slots pass after the cut-over.
