# Repairs were not read back after the manifest was lost

## How it showed
An independent review found it by reading, and a test showed it. A key of the bucket gave other bytes, and its pack was deleted and restored. Then `log/manifest` was lost.
Thinning put the repairs under the same key, and deleted the copy on the disk without reading the pack back.

## Cause
A [second copy](second-copy-under-an-unreadable-name.md) was known by the first, which was deleted, or by how far the log was thinned. Only the manifest says that.

## Fix
A pack is also read back if the archive had a pack of any later slot at the start. So is every pack until the archive has said where its packs end, and the first segment's after the manifest was lost.

One case is like a first put, which is never read back: the deleted packs were the newest, no later slot has been thinned, and their repairs begin in the second segment. The scrub finds a bad copy of those.

## Test
`repairs_of_deleted_packs_are_read_back_though_the_manifest_was_lost`, in the store's `lost_copies.rs`, loses the manifest after each number of thinnings.

Two more tests there passed before the fix. A lost manifest does not hide a deleted pack, since it begins a search. And stand-ins need no such rule: their put deletes nothing, and
a chunk leaves the list of losses only once its stand-in has been read from the archive.

## Cost
See [the costs](../../measurements/costs-of-the-bug-fixes.md). No format changes.
