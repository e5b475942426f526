# A catalogue for the archive

One catalogue lists the packs of the whole log, of the spilled chunks and of a shard. The code is `crates/store/src/archive/catalogue`, and [storage.md](../../../docs/internals/storage.md#the-catalogue) describes what it does.

## The problem

Packs were named by their slots and found by listing. Three separate mechanisms made up for what a listing cannot show: local notes of the spilled packs, a set of doubled packs in the bookmark, and a census of the archive's size at every start. That had these limits:

- A pack that was dropped on purpose would look like one that was lost, so nothing could be deleted.
- A name gives a first and a last slot. A shard of a mirror holds one slot in eight, so each reader would fetch packs in vain, and no listing could say what the shard holds.
- A second copy beside a bad first one could be [lost unseen](../../bugs/storage/second-copy-lost-unseen.md), and the set that showed this held 65,536 names at most.
- Each start listed the whole archive for its size, and each loss had the whole archive read.

## The design

The catalogue is a tree of hashes under one root. An entry has a pack's name, size and exact slots, and at a shard also its leaves and its hash.
A start asks nothing of the archive. The first read of an old slot takes five requests: the owner, the root, a volume, a page and the pack. A test shows the same five with ten times the packs.

### What is open lies in the root

| option | why not |
| --- | --- |
| Every addition writes a new page and a new volume, named by their hashes. | It leaves two outdated objects each time, in an archive that cannot delete. With pages of 4,096 entries, that is 100 KB on average for a validator's pack of 370 KB. |
| Open pages have fixed names, and are overwritten. | A put that lands late would undo a page under a root that names its new hash. |
| **The root holds the open pages and volumes.** | Chosen. Only one object ever changes, and every other put can land at any time. |

The root is uploaded with every segment, so a page is closed at 48 KB. By arithmetic the open page then adds 24 KB on average, which is 6% of a validator's pack and 0.15% of a mirror's segment. Each closed volume adds about 50 bytes for good.

### Two roots are united, and neither is chosen

The first idea was that the higher edition wins. But a put whose answer is lost can land after a later one, and a wiped disk can begin from an old root. Two roots then have the same edition, or the higher one lacks packs of the lower.
The union of two roots is always safe. The edition only chooses which is the base, so that the work grows with their difference.

A first version never took an entry out. An archive that was emptied and restored would then miss all its old packs for ever, and each listing would have their slots read again.
So an entry is struck once all its slots are kept elsewhere. A union can bring it back, which costs one more check.

### Packs keep the names of their slots

The first version, in commit `48757260`, named packs `SECTION/DAY/HASH`, and was to replace the object `owner` too. Working through the tests of the old faults showed that this would remove little and cost much:

| it was meant to remove | why that stays anyway |
| --- | --- |
| the numbers of second copies | A repair has the same bytes, and so the same hash. If that name stays unreadable, the repair needs another, and must still be read back. |
| the checks of frames, and the tags | The packs of earlier releases need them. So does a pack with one flipped bit, which would otherwise lose all its slots and not one. |
| the object `owner` | It is read before every put and has 160 bytes, where the root has tens of kilobytes. The check for another's packs is needed whenever either is gone. |

It would have cost the archive's ability to describe itself. With hashes, making the catalogue anew means reading every pack, and the day of a pack needs its block, which neither a shard nor a wiped disk has.
With slots in the names, a **walk** only lists folders, and a read that the catalogue fails can fall back on one listing. So no fault of the catalogue hides a pack.
A volume of 10 million slots takes the place of the day, and needs no clock. Nearly all tests that harm packs by their names stand unchanged.

### A wrong guess: that a pack with the right hash needs no check

With each pack's hash in its entry, a read could skip coding the batches again. Three old tests failed at once. They hand the store a wrong batch or a false share, and expect the read that follows to refuse it.
That read guards against the node's own bugs, and a share is struck from the list of losses only after it. So validators and whole mirrors verify as before, and have no hashes in their entries. Only a shard, which owes nothing, takes the short cut.

### Other things that the old tests found

- The disk's root was first written late in a start. A power cut between the journal and the root then looked like a lost root.
- The catalogue makes a validator ask for a pack that is deleted, which a listing never did. If that name is also unreadable, a repair must not be put under it.
- A wiped disk now learns of its spilled packs before it knows the codes of later epochs. It must not call those packs damaged.

## The search after a loss

A search read the whole archive, at 14 hours a pass for each TB. It now reads the newest volume and those with a loss, and the list of losses remembers which.
That alone would have been less safe. If a rule of the bucket has deleted packs everywhere, the search would end after one volume, and the listings would take days to come to the others. So a missing object also has every folder listed before the cue.

## Restoring goes from new to old

Blocks are fetched backwards, so restoring from the oldest slot began only once all blocks were back. A retention will also need restoring to end where it meets the floor.
Turning round only the store's window was not enough. Retrieval took the oldest slots of that window, so as it slid down, its newest slots would have waited until the very end. Helpers and rebuilding now take the newest too, and a leaver is asked for the oldest.
The first try handed the policy its slots falling, and the simulator panicked in every story that rebuilds a share. The time to restore was not measured.

## Why a shard has a store of its own

A shard shares the frames, the reads by topic, the packs, the tags and the catalogue with the whole log. It does not share the index. The whole log has a row of 133 bytes for every slot, and recovers by replaying a tree over consecutive slots.
With one slot in eight to 24, nearly every page of that file would be written at every shard. The rows are also what tells a validator that a slot is owed, and a shard owes nothing. So the shard indexes its disk in memory, and its catalogue has the leaves.

With the archive in a folder on the same disk, one sync for each batch of 1 MB, and a load of 60 to 68 on 32 cores, three runs of 1.4 GB took in 91, 127 and 123 MB a second, of which two thirds went on to the archive.
A start then took 17 to 80 ms, listing all 1,500 leaves under 2 ms, and reading from the archive ran at 490 to 820 MB a second. A real bucket was not measured.
A segment of 16 MB takes it twelve requests, one after another, which by arithmetic allows about 27 MB a second at 25 ms a request and 50 MB a second for a put.

## What is left

**Deleting old data.** Put the first volume or folder that is kept in the root. Unite two roots by the higher of those, and drop the earlier entries after the union. The walk and the fallback of a read must stop there too.
A node's own `keep_days` is united in the same way, so lowering it needs a counter of its own. A crash can leave a closed page that no root names. It lies under `catalogue/VOLUME`, which the deletion must list too.

The blocks and the indexes have since got [budgets of their own](budgets-for-blocks-and-indexes.md).
