# A witness that was left behind by a move forked the log

**Found by** [a second reading](../../reviews/a-second-reading.md), and shown on real processes by an independent
test, run by a model.

**How it showed.** Two validators moved to new machines, where their data and their witnesses' files were
copied to the same paths. When the old machines started again, both voted at once, and a saved transaction
left the log.

**Cause.** A witness folder was known only by its path. A copy at another path links to its original and
retires it. At the same path that link leads to the copy itself.

**Fix.** A lineage names its folder's time of birth, or else its inode number. In another folder at the same
path it makes the validator wait, and `--moved` is refused, until the operator has deleted the original and
has said `witness --gone`. That holds for a former witness too. A lineage of 0.4.0 is tied at the first start.

The identity is inside the lineage, since a file of its own would be left out by whoever copies just the files
that the manual named. It is the folder's and not the note's, because a note is renamed at every vote, and a backup that
is copied into the same folder is an old witness and no second one. A new flag for "the original is deleted" would
have said just what `--gone` says.

**What is left.** A clone of the whole device has the same identity, and `--gone` cannot be checked.
This fix had three holes, which [a second one](untied-witness-passed-for-its-original.md) closes.

**Cost.** A move of the files now takes `witness --gone`, since nothing tells it from a copy. A file system with
neither times of birth nor lasting inode numbers would ask for that after each mount, and is unfit for a witness.

**Tests.** `a_witness_that_was_copied_to_the_same_path_on_another_machine_waits_until_the_original_is_gone` and
`a_lineage_of_0_4_0_is_read_and_then_tied_to_its_folder`.
