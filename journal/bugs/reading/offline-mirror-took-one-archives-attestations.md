# An offline mirror took a block's attestations from one archive alone

**Found by** an independent test of mirrors, run by a model.

**How it showed.** One mirror ran first, two followed, and `agree = 2` was set. An offline statement of the time before that failed with all three buckets, unless the first mirror's was named last.

**Cause.** The first mirror had stored its own attestation, which was enough then. The offline mirror took the first proof of a block that it found.

**Fix.** It joins the attestations that all archives have for the same block in the same epoch.

**Cost.** It reads the proofs of every mirror's archive that it is given. The first mirror's bucket alone still gives no statement of that time without `--signers`, since a mirror does not prove a block again when `agree` rises.

**Test.** `a_block_has_the_attestations_of_all_archives_in_any_order`.
