# A restart forgot damage, although the witness answered

**Found by** [a review](../../reviews/judging-the-last-wrong-answers.md#the-proofs), and shown by an independent test,
run by a model.

**How it showed.** A validator met a damaged pack while its disk took no write, and was killed. After the restart it
gave the cue with nothing to restore, while `fsck` failed.

**Cause.** [All records of a finding](a-restart-forgot-found-damage.md) lie on that disk. The proof that no start can
know of it needs the witness to be out of reach too.

**Fix.** The lineage has a flag that follows whether the store has findings which a start would not know of. The witness's
thread looks every 50 ms, and writes only for a change. A start that finds the flag at any of its witnesses lists a search of
everything, durably, before the flag is cleared. An object of its own would have cost each start a read, and would have
been lost in a change of witness.

**What is left.** A stop within about 0.2 s of the finding, a witness that fails together with the disk, and a mirror,
which has no witness and gives no cue.

**Cost.** Two writes to the witness for each such fault.

**Test.** `damage_that_is_found_while_the_disk_takes_no_write_is_remembered_by_the_witness`.
