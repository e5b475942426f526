# A copied witness passed for its original unless its lineage was tied

**Found by** [a review of the first fix](../../reviews/breaking-the-stores-and-the-witness.md), run by a model.

**How it showed.** [The fork after a move](witness-left-behind-by-a-move.md) came back in three ways: the move was also
the upgrade, the operator copied the note without its lineage, or the witness's volume had no times of birth, and the
folder was inode 12 on both machines.

**Cause.** Whatever did not prove a copy was taken for the original.

**Fix.** One rule covers all three. A witness is *untied* if nothing in it shows that it was written in this folder. Beside a
data folder that is a copy, it makes the validator wait for `witness --gone`, and `--moved` is refused. A lineage now also names
its file system, which counts only where a time of birth is lacking.

| option | verdict |
| --- | --- |
| An untied witness does not vouch for a copy, so the validator recovers. | Rejected. Validators that move one by one do recover, and their originals still fork the log. |
| Another file system's id proves a copy. | Rejected. XFS derives the id from the device's number, so a reboot could stop a validator. It only unties. |
| A file system without times of birth is unfit. | Rejected. That would stop validators whose witness is on most network shares. |
| An untied witness beside a copy always waits. | It would ask for a command when a backup is restored beside a sound witness of 0.4.0. |
| **The same, unless the note is older than the journal's original.** | Chosen. A note is created once and then renamed, and a journal is replaced at each start and as it grows. A copy of a note that has the journal's stamps is younger than that journal. |

Only the opening that finds the journal to be a copy knows its original. A later one asks for the command, which is the safe side.

**What is left.** An empty or cloned data disk is no copy, so a witness of 0.4.0 beside it passes. So does one on a machine whose clock is behind
by more than the journal's age, and a volume without times of birth that has the original's id, as network shares can. These are in the known issues.

**Cost.** A restore beside an untied witness takes `--gone` if the journal is older than the note, if either has no time of birth, or if the
validator was stopped again before its first stamp.

**Tests.** `an_untied_witness_vouches_for_a_copy_of_the_data_only_if_it_was_not_copied_too` and
`a_lineage_of_0_4_0_is_read_and_then_tied_to_its_folder`.
