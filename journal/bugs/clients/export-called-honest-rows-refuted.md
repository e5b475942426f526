# An upgraded exporter called honest rows refuted

**Found by** [an independent test, run by a model](../../reviews/testing-tails-and-the-seals-memory.md). A topic's table of the unreleased build before was said to rest on liars, and its seal was broken.

**Cause.** The tail's digest had changed from opened rows to sealed bytes, under the same member of `landmark`. No release has written that member.

**Fix.** The member is now `unsettled_payments`, and the earlier one is passed over.

**Cost.** The late check of such a table begins anew at its position.

**Test.** `a_tail_with_the_earlier_kind_of_digest_refutes_no_row`.
