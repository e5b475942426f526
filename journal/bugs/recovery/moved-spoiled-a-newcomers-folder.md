# `--moved` spoiled the folder of a newcomer that had not started

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** A newcomer was down at its handover, and one of four validators had died. Its operator ran `--moved` first, which failed. The newcomer then had to recover, and too few peers voted for that.

**Cause.** `--moved` opened the stores, which wrote a journal that says that the disk was lost. The newcomer's mark can be exchanged for a genesis record only while there is no such journal.

**Fix.** `--moved` reads the journal first, and writes nothing if there is none. Its error says to start a newcomer once in its epoch. It does not exchange the mark itself, since only a running node knows that its epoch has begun.

**Test.** `the_operators_word_for_one_disk_vouches_for_no_snapshot_from_before_the_first_start` checks that a refusal leaves no journal.
