# A gateway's folder grew beyond `--disk-mb`

## How it showed

An independent test of the gateway asked a standby with 8 MB for a receipt from each of 7,000 batches. Its folder grew to 8.2 MB, while its metric said 7.2.
An independent list of the promises had also noted that `--help` bounded the whole folder, and that the manual added 1.2 GB for `memos/`.

## The cause

The folder counted only what its own thread writes.

## The fix

It measures `acks/` once a second, and drops batches to make room for them. The memos get a sixteenth of the limit, and at most their former 1.2 GB. That share is set aside only in a cluster that had unsigned payments, since no other needs memos.

An outbox of an earlier release is still not counted. A full one would leave the upgraded gateway no room at all.

## The tests

`the_acks_of_receipts_count_towards_the_limit`, and `memos_keep_to_their_share_of_the_disk`.
