# `/v1/verify` was described with a 409 that it never gives

**Found by** writing the missing test of that answer.

**Cause.** Only a statement with retired keys makes `/v1/verify` read the log. The judge turns every failure of that read into "not confirmed", which is 503. That is right, since the caller has been given nothing to discard.

**Fix.** The description no longer has the 409. That read also continues no other, so it is not told of what the gateway has refuted before. The 409 of `/v1/statements` is real, and now has a test.

**Cost.** None.

**Tests.** `a_statement_whose_signers_lie_is_refused_with_a_slot_and_has_no_line`, and `any_read_behind_a_refuted_slot_is_told_unless_it_continues_no_other`. No test has mirrors lie during `/v1/verify`, so its 503 rests on reading the code.
