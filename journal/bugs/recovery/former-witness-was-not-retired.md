# A former witness that was not retired vouched for a backup

**Found by** two independent tests of the witness.

**How it showed.** Two of four validators changed their witness, and were later restored from a backup of that day, with its `node.toml`. The former witness still had that day's stamp, and the log forked.
It took a move between buckets, a former folder that was out of reach, or `--moved`. The word of `--moved` was also lost if yet another witness was named before the start.

**Cause.** Retiring was one attempt, at the first vote, and the journal could name only one witness. Whatever came between made it forget the former. It did not say which bucket it had at all.

**Fix.** The journal lists every former witness until that has shown a note and been given a later stamp, and a thread tries that each second. An empty folder does not count, since it may be a bare mount point.
The journal also has the bucket's name and endpoint. We thought of calling a former bucket too, but its credentials are gone from the configuration, and the present ones must not go to another provider.
So the validator refuses to start, and says what to delete.

A third test showed that [the journal is no safe place for that list](former-witness-was-forgotten.md).

**Tests.** `a_former_witness_is_retired_after_the_operators_word_however_late_it_is_in_reach`, `the_operators_word_holds_if_another_witness_is_named_before_the_start` and
`a_validator_does_not_leave_the_bucket_that_is_its_witness_unasked`.
