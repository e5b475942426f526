# A proxy's 404 passed for an empty witness

**Found by** an independent test with outside services.

**How it showed.** Four old disks started five seconds before their object store, whose proxy answered 404. All voted, and a saved position was given out again.

**Cause.** Any 404 meant that there was no note, a missing note was believed, and the witness was read only once.

**Fix.** Only the bucket's own code proves absence. A missing note vouches for nothing, and is read again each second. [An exact witness](../../decisions/recovery/an-exact-witness.md) has the design.

**Test.** `votes_wait_for_a_bucket_that_is_the_only_witness`.
