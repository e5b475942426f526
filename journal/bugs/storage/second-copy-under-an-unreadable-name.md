# Repairs were archived under the name that could not be read

## How it showed
A tester found it, on real processes. A bucket answered 500 for one key, also after a put. The pack was [passed over](cue-despite-unreadable-files.md) and its slots were restored.
Later, thinning put them under the same key and deleted the copy on the disk. The alarm ended and the cue stayed. With that at two validators, replacing a third disk lost saved transactions.

An independent review found, by reading, that the same put could replace a whole pack with a thinned one after `keep` had changed. That left the chunk that is owed, but not the batch.

## Cause
A pack's name depends on its slots alone, and a put was taken to show that the name could be read.

## Fix
A put lists its folder first, so it needs no memory of what failed before a restart. If the name is taken, it reads that pack, and waits until it has been read or passed over.
One that is passed over is kept, and so is a sound pack of the log that is larger than the new one. The new pack then gets a number after its name.
A second copy is read back before the put counts as done. So the segment stays, and the cue stays away, until the archive has shown that it gives the slots back.

Another tester, on real processes, lost saved transactions in the same way with a key that gave other bytes, or 404: any answer passed for a copy. Now it must be the bytes that were put.
If not, the next name is taken. After three the put fails, and the segment stays.
That tester also deleted the unreadable pack and restarted, after which no listing showed the repair to be a second copy. Now every pack with a slot that was thinned before is read back.

An independent test on real processes then found that a put which came back wrong under all three names was repeated nine times a second. Now the pause doubles from one step to about 25 s,
as for a read that fails, and `status` names the pack meanwhile. Thinning waits as a whole, and of the spills only those that have that pack's first slot.
Two later fixes concern [a first name that cannot be read](thinning-behind-a-bad-pack.md) and [a lost manifest](repairs-after-a-lost-manifest.md).

## Test
The store's `second_copies.rs`: with and without a restart, with the second name unreadable too, after a change of `keep`, for stand-ins, after a deletion, and with other bytes under one name or three.
`a_pack_that_keeps_coming_back_wrong_is_not_put_at_every_step` counts what is put.

## Cost
See [the costs](../../measurements/costs-of-the-bug-fixes.md). The name of a pack may have a fourth part.
