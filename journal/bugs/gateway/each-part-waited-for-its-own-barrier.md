# A few unknown payees ended a stream in an outage

**Found by** [an independent test of the fixes to paying](../../reviews/breaking-the-fixes-to-paying.md), run by a model. No release had it.

**How it showed.** One request had 30,000 payments, of which 15 named no party. In an outage 22,517 were taken, and the stream then ended without outcomes.

**Cause.** [A refusal by the charter needs a barrier](refusal-by-an-old-charter.md). A group goes to the driver in parts of 2,048, and each part waited 5 s for its own, until the group's 60 s were over.

**Fix.** The parts of a group share one proof, or one failure to get it. All their payments had arrived before it was asked for, so it holds for each.

**Cost.** None. In an outage, each group with such a payment still holds its stream up for 5 s.

**Test.** `in_an_outage_unknown_payees_all_over_a_request_keep_none_of_its_other_payments_out`.
