# A start that does not reread the archive

## The problem

After each start a validator read all its stores and its whole archive, and listed every folder. Until then `status` counted a slot to restore, so no other disk could be replaced.
At 2 MB a second that is 6 days for each TB, or 17 days after a month at the target load. A validator that restarted more often never read its oldest packs at all.

## What the whole pass stood in for

It was added so that [a plain `fsck`](../../bugs/storage/plain-fsck-tells-nobody.md) need not write. The plan was to have `fsck` leave a note, and to delete the pass. But other things had come to rely on it:

| what a restart forgot | what now remembers it |
| --- | --- |
| what `fsck` had found | the empty file `fsck-has-failed`, which a start turns into a search |
| a read that stood failed, so that a restart would have brought the cue | the bookmark owes that pack, or all of the blocks and the log on the disk |
| [which packs are second copies](../../bugs/storage/second-copy-lost-unseen.md) | the bookmark has their names |
| that the data folder is a copy, which may be incomplete | the journal knows that already (X19), and the first pass then reads everything |
| that the archive is a copy at a new place | the bookmark has the place at which every folder was listed |

Only the first was in the plan. The third was found by searching this journal for "first pass", and no test showed it, since every store in the tests was smaller than any bound.

## The options

| option | why, or why not |
| --- | --- |
| No first pass. | What stops a validator most likely harms its newest data, and the cue would come before anything had read that. |
| 64 MB of the disk and 8 MB of the archive. | It takes under a second. But the checks of the promises harm files anywhere in a log of 110 MB and expect no false cue, and a small cluster should not lose that to save 6 s. |
| **512 MB and 128 MB.** | Chosen. A store below those sizes is checked as before. |
| The bookmark in the list of losses. | It needs no new file. But the list would change every minute, and on a full disk a list that cannot be saved stops a deletion. |
| After any failed read, a whole first pass. | A restart during an outage of the bucket would cost 17 days. |

Two mistakes were caught by the fault tests. A bookmark that could not be read at first counted as damaged, so one `EMFILE` at a start would have cost a whole pass. The start now waits, as for any other file. And a bookmark stayed behind after an outage, where it is now deleted.
A third was found by reading: the pass over the archive began with the slots that are still on the disk, and they used up its share.

## What it gains

These are counts from the store on a disk in memory, from the opening to the cue, with slots of 7 KB. A step is 100 ms in a node. They are the same in every run.

| archive | | the opening reads | steps | requests to the archive | all reads |
| --- | --- | --- | --- | --- | --- |
| 197 packs, 195 MB | before | 2.0 MB | 113 | 213 | 231 MB |
| | after | 2.0 MB | 73 | 144 | 164 MB |
| 2,195 packs, 2,167 MB | before | 1.6 MB | 5,539 | 2,506 | 2,388 MB |
| | after | 1.6 MB | 73 | 185 | 189 MB |

The requests rise with the folders until there are 16, and no further: `the_work_from_a_start_to_the_cue_does_not_grow_with_the_archive` compares 20 folders with 40. This was not measured with real processes or a real bucket.

## What it costs

Silent damage to old data now stays unseen beside the cue until the scrub comes to it, after a restart as it always did without one. A single old pack that is gone stays unseen until its folder is listed, which takes up to 9 hours after a start with a month's archive.

## What still grows

- **A search** after a real loss reads everything at 20 MB a second, and a restart begins it anew. To narrow it to the day of the loss needs [the catalogue](a-catalogue-for-the-archive.md).
  The samples of a start rely on it too: one missing pack begins the search that finds the others.
- **The census** lists the whole archive after each start, for its size. Nothing waits for it, and the catalogue's root has that sum.
