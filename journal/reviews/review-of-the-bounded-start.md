# A review of the bounded start

[A start no longer rereads everything](../decisions/storage/a-start-that-does-not-reread.md). The accepted price is that silent damage stays unseen for one pass.
This review, by a model that wrote none of that change, looked for anything beyond the price: a cue beside a loss that was cheap to know, or a scrub that skips something for good.

## What broke

| fault | how it showed | fix |
| --- | --- | --- |
| An old segment of the log or of the blocks is deleted, and the start gives the cue. | In a store of 140,000 slots or blocks. The manifest names the segment, but only the whole pass had ever missed it. | A start lists both folders, and reads all of a store that lacks a segment. |
| Root runs `fsck`, and `fsck-has-failed` is a symbolic link. The target is emptied. | With the real program. The validator's user could so have emptied any file of the machine. | The note is made with `O_EXCL`, and its owner is set through the descriptor. |
| `--moved` cannot write the bookmark, binds the copy, and says that all is well. No later start reads the copy in full. | With the real program, and in the store, where a damaged copy then gave the cue. | `--moved` fails before it binds. |
| A stop cuts short the listing of an archive at a new location. The next start lists only the rest, and takes no samples. | A folder that was emptied during that stop stood beside the cue. | The samples follow a resumed listing. |

A missing segment could have begun a search. But its file stays missing after the repair, so every later start would have read the whole archive. Reading one store on the disk is what every start did before.
An unwritten bookmark could have become an entry in the list of losses. But on a full disk a list that cannot be saved stops the deletion that makes room.

## What held

- **Real processes, with small stores:** a folder of c7995528 across the cut-over, a bookmark of random bytes, a failed `fsck` on an empty folder, and one on a mirror that had lost a segment. Each node restored what it lacked, and `fsck` then passed.
- **The store on a disk in memory:** each flipped bit in the first 24 bytes of the bookmark, and the note of `fsck` on a full disk. The change's own tests cover an archive that lacks its oldest or newest packs or a long run, or is at a new location.
- **By reading only:** a position beyond the end skips nothing, and one that is too low shortens a single pass. A search drops the bookmark's debts only once the list of losses has the search.
  A bucket that is emptied, swapped or put back fails the first look. The refactoring before the change moves code and alters no condition.
- **Changed checks:** `doors` still compares every byte of the folder, and allows only the empty note. The changelog names N11.

No store beyond the bounds of a first pass was tried with real processes or a real bucket.

## What remains

- An old segment that is shortened but still there counts as silent damage. So does a folder in the middle of a large archive, until the listing comes to it.
- A failed read is forgotten if the bookmark cannot be written before a restart, or is deleted or put back. So is what an interrupted `fsck` has found.
- A validator that never runs for a minute makes no progress in the scrub.
- `fsck` passes a damaged bookmark.
- A store that once lost a segment is read in full at each start, until thinning has passed that segment. The blocks are never thinned.

The verdict is to keep the change, with these four fixes.
