# A catalogue for the archive

`crates/store/src/catalogue` is built and tested by itself. **The stores do not use it yet.** This page has its design, and the steps that remain.

## The problem

Packs are named by their slots and found by listing. Thirteen files with 1,900 lines find them and decide whether to believe them. That has three limits:

- A pack that was dropped on purpose looks like one that was lost, so nothing can be deleted.
- A name gives a first and a last slot. A shard of a mirror holds one slot in eight, so each reader would fetch packs in vain, and no listing could show a loss.
- A second copy competes with the first for a name. Several bugs came from that, such as [a repair under an unreadable name](bug-second-copy-under-an-unreadable-name.md) and [a copy that was lost unseen](bug-second-copy-lost-unseen.md).

## The design

```
catalogue/root                 the owner, an edition, the closed days, up to 4 open days, and an HMAC
catalogue/dDAY/HASH            a closed day (links to pages), or a closed page (up to 512 entries)
SECTION/dDAY/FOLDER/HASH       a pack; FOLDER is its newest slot divided by 10,000
SECTION/AAAAAA/BBB/FIRST-…     a pack of an earlier release, which stays where it is
```

An entry has a pack's section, day, exact slots, size and name. The root is the same file on the disk and in the bucket. A start reads the disk's root, and makes one request to compare the bucket's. A read of an old slot takes two more.
The tests show those figures at 700 and at 7,000 packs.

### What is open lies in the root

| option | why not |
| --- | --- |
| Every addition writes a new page and a new day, named by their hashes. | It leaves two outdated objects each time, in an archive that cannot delete. With pages of 4,096 entries of about 50 bytes, that is 100 KB on average for a validator's pack of 370 KB. |
| Open pages have fixed names, and are overwritten. | A put that lands late would undo a page under a root that names its new hash. Each page would need the conditions of the root. |
| **The root holds the open pages and days.** | Chosen. Only one object ever changes, and every other put can land at any time. |

The root is uploaded with every addition, so a page has 512 entries and not 4,096. By arithmetic, the open page then adds 13 KB on average, and a mirror's open day 45 KB. Ten years of closed days add 200 KB for each section.

A repair goes to the day of its slots, which may be closed. To rewrite that day would leave the old one behind. So the day gets a second link in the root, which costs about 55 bytes.

### Two roots are united, and neither is chosen

The first idea was that the higher edition wins. But a put whose answer is lost can land after a later one, and a wiped disk can begin from an old root. Two roots then have the same edition, or the higher one lacks packs of the lower.
A chain of parents would show such a fork, and would not say what to do about it.

Entries are only ever added, so the union of two roots is always right. The edition only chooses which is the base, so that the work grows with their difference. If the bucket's root lacks anything, the caller hears `Doubt::WentBack` before it is overwritten.

### One walk serves four cases

A **walk** lists the archive's folders in order, and asks its caller what each unknown pack holds. Its place is in the root, and changes together with the entries. It catalogues the packs of earlier releases,
those beyond an old root after a wipe, those of a lost page, and those that a crash left without an entry. A page that is lost is an error until it is given up, and is never taken for an empty one.

### The tests

`store/tests/store/catalogue.rs` fails each request of an addition in three ways (refused, answer lost, landing late), and cuts the power at each write. It also has wiped and put-back disks, old and forged roots,
foreign buckets, lost and swapped pages, and 200 random mixes of the faults. Its bucket keeps no conditions, which is the worse case.

## Why the stores were not switched

About 10,000 lines of tests harm packs by their present names and notes. Each stands for a fault that was once a loss, and must be carried over one by one. The points below also each need a decision and a test. A switch without them would have traded known safety for a shorter source.

## How to go on

Each step can be released by itself.

1. **Keep the catalogue beside the listings.** Open it in `open.rs`. Turn `Doubt::WentBack` into `Loss::Unknown`, and `Doubt::Forgotten` of the spilled section into `Loss::Shares`, and save the list before returning. Call `walk_on` from `Maintenance::Archive`, in turns.
   Add each pack that `Packs::put_with_repairs` has put, by its present name, which needs a public `Entry::found`. Have the simulator assert that `find` and the listing agree.
2. **Write the judge of the walk.** A name for which `PackName::has_no_gaps` holds gives its slots without a read. Any other pack is read, and passed through `own_frames`. The day comes from the block of the newest slot, so after a wipe the walk must wait for that block.
   Before the first root is put in an archive that has packs and no `owner`, keep the check of `Ownership::has_foreign_chunks`.
3. **Take the debts from the local notes, and not from the walk.** A spilled pack that is in `spilled/` and not in the bucket must become a loss before those notes are deleted. So must the gaps of a pack whose name has a CRC (S9). The walk sees only what is there.
4. **Read through it,** once `is_complete`. `Packs::find_map`, `slots_in`, `locate`, `may_hold` and `end` take their packs from `find`. `survey.rs` calls `missing`, and `bytes` replaces the census. Until the walk has ended, a read that finds nothing is an error and no loss.
   The catalogue calls the archive directly, so give it an `Archive` that goes through the alarm and the list of `unreadable.rs`.
5. **Name new packs by their hashes.** Raise the version of `owner`, since earlier releases would take those packs for lost.
6. **Delete** `spills.rs`, `doubles.rs`, `census.rs`, `ownership.rs`, `log/survey.rs`, `inherited.rs`, the editions in the list of losses and in the chunks' manifest, and the numbers of second copies. `vouched.rs` and `foreign.rs` stay for the packs of earlier releases, which have no hash.

### Traps

- The checksums of a pack cover its path, which now has the pack's hash. Frame new packs under a fixed name, as `nodes.rs` does.
- The same slots give the same hash. A repair of a pack whose name stays unreadable must differ in some byte, and must still be read back before its segment is deleted.
- A spilled chunk is owed because of an entry alone. With the disk's root and the bucket's both put back, only the edition in the chunks' manifest shows it. So keep that one edition, as the root's.
- `add` fails on a full disk after the bucket has everything. `no_room.rs` and the last resort of an eviction may go on from there, since the next start unites the roots.
- `fsck` must change no archive, and every call but `find`, `fetch` and `missing` may put the root. It needs a scratch archive, as it has a scratch disk.
- `Settings::archive_key` is optional, and the catalogue needs one.
- Deleting breaks the rule that entries are only added. Put the first day that is kept in the root, unite two roots by the higher of those, and drop the earlier days after the union. A node's own `keep_days` is united in the same way, so lowering it needs a counter of its own.
- A crash can leave a closed page that no root names. It lies in its day's folder under `catalogue/`, which the deletion of that day must list too.
