# An offline read left out payments that it could see, and succeeded

**Found by** a review of the known limits, and shown by an independent test of the record. Both were run by models.

**How it showed.** A copy of a mirror's bucket had every batch, and lacked the later half of its packs of proofs. `read --offline` left out those payments and exited with 0. A read with `--from`, at the slot where that one had ended, failed.

**Cause.** Batches and proofs are uploaded a few seconds apart, so a read was allowed to end at any hole in the archive's last minute. An interrupted copy looks just the same. The excuse also needed the time of the slot before the hole, which a read that began at the hole did not have.

**Fix.** The excuse by time is deleted. A read without an end must reach the last slot that any batch, proof or handover shows, unless the headers there show that all remaining slots are empty. Otherwise it fails after printing what it can prove. That does not depend on where the read began.

The first attempt failed on empty slots too. An idle log gets one every 11 s, so a sound copy of a cluster that had been quiet for 12 s was refused.

**Cost.** A copy that was made under load, and the bucket of a busy mirror, end unevenly. Reading those to their end now exits with 1, and needs `--until` to succeed.

**Test.** `a_read_fails_on_any_pack_that_a_copy_lacks_and_passes_once_the_copy_is_finished` removes each pack in turn, and requires success without a last one that has only empty slots.
