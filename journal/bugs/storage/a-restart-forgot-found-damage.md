# A restart forgot damage that was already found

## How it showed

[A start reads only the newest data](../../decisions/storage/a-start-that-does-not-reread.md), so it
relies on the bookmark for reads that had failed, and on a note for what `fsck` had found.
[A review](../../reviews/review-of-the-bounded-start.md) listed how those get lost: a full disk, a
bookmark that is deleted or put back, and an `fsck` that is interrupted. `status` then showed nothing
to restore, and so allowed another validator's disk to be replaced. The list of losses had the same
holes: it can lack room, and an old copy of it passed for the newest.

## Options

| option | verdict |
| --- | --- |
| Read everything after each stop that was not clean. | It is exact, but costs 28 hours for each TB on the disk and 6 days for each TB of the archive, after every crash. |
| Take a missing bookmark for a damaged one. | It misses an old copy, and every small store would need the file. |
| Keep the findings in the journal. | A full disk takes no write there either, and votes would wait for the scrub's syncs. |
| **Name the findings in an empty file.** | Chosen. It needs little or no room, and exists only once something was found. |

## The rule

The file's name has the number of losses that the list has ever had, and a checksum of what the
bookmark owes. While either cannot be written, it is `findings-unsaved`. A start that reads anything
else than the name says searches all stores. An old list also counts as a lost one, since a damaged
file is deleted once its loss is listed. The thread that never waits for the archive now writes
failed reads down too, so a bucket that hangs does not put that off.

`fsck` leaves its note before it begins, and takes it back only if it passes. So an interrupted check
costs a search, also on a sound disk. It refuses to run if it cannot write the note, unless the file
system is read-only or full.

[A review](../../reviews/judging-the-last-wrong-answers.md#what-broke) found that an empty file does need room on XFS, so it now borrows the
reserve. And while the bookmark is replaced, the name allows both checksums, or a crash would cost a search.

## What no bounded start can remember

**Claim.** A validator whose start does not read all its data cannot always know of damage that it
had met, if its disk took no write between that moment and the stop.

**Proof.** In one history the disk stops taking writes at time t, a read then meets old damage, and
the process is killed. In another the disk is sound, and the process is killed at t. The two disks
differ only in the damaged bytes. The witness and the peers may be out of reach from t on, so they
differ in nothing. In the second history the start must end without reading everything, so there is
some place that it does not read. With the damage in that place it does the same in the first. ∎

The same holds for a crash in the instant between a finding and its record, and for somebody who
takes the empty file away together with the record. Such damage is then like damage that nobody has read,
for which the guarantees count the validator among the f until the scrub comes to it.

The proof needs the witness and the peers to be out of reach. While one of them answers, a rule could
leave a word there, and none did. [The review](../../reviews/judging-the-last-wrong-answers.md#the-proofs) says why that allowed no new loss, and
[a later fix](witness-was-not-told-of-damage.md) tells the witness.

## A second attempt at what is left

What remains is a crash before the witness is told, a witness that fails too, and a mirror. A clean stop tells the witness first. These ways were weighed, and none was built.

| option | verdict |
| --- | --- |
| Tell the witness before the failed read returns. | The crash can still come between the read and that write. It also puts a bucket in the way of every reader. |
| Tell the peers too. | It narrows only the case of two failed devices, and needs a new message that every peer stores and liars can forge. |
| Note each read before it is made, and repeat those at a start. | A disk that takes no write could then serve no read, which takes its sound chunks away just when they are needed. |
| Vote after a crash, but give no cue until everything is read. | It is exact for this case, but every crash would forbid any replacement for days. The next bit can flip right afterwards. |

A forgotten finding leaves the disk as it would be if nobody had read that place. So this is one case of damage that nobody has read, which no rule can exclude.

## Tests

`a_failed_read_is_remembered_though_the_bookmark_has_no_room_or_is_deleted_or_put_back` and
`a_loss_is_remembered_though_the_list_of_losses_has_no_room_or_is_deleted_or_put_back` in the store,
and `after_an_interrupted_fsck_the_next_start_searches_everything` with real processes.
