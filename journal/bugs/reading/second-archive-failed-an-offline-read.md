# A second archive made a sound offline read fail

**Found by** [an independent test of the fixes to offline reads](../../reviews/breaking-statements-and-offline-reads.md), run by a model. No release had this bug.

**How it showed.** One mirror's bucket proved the whole log by the present keys. With an older bucket named after it, the read printed nothing, and failed for retired keys.

**Cause.** Since [attestations were joined](offline-mirror-took-one-archives-attestations.md), the proof with the most of them won, whatever its epoch. A read needs none.

**Fix.** Reads, receipts and times take the proof of the newest epoch whose handover the offline mirror has. A statement takes the newest that has its epoch's `agree` attestations. One choice for both would have failed a read whose newest proof is unattested, or else a statement.

**Cost.** None.

**Test.** `a_block_has_the_newest_proof_that_suffices_in_any_order_of_the_archives`.
