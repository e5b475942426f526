# Python's follower ended at a gateway of 0.4.0

**Found by** [an independent test, run by a model](../../reviews/testing-tails-and-the-seals-memory.md). In a rolling upgrade or a rollback, `Gateway.follow` raised `Refused(400)`.

**Cause.** It sent a newer gateway's `tail`, and 0.4.0 refuses parameters that it does not know.

**Fix.** On that refusal it asks again without, and keeps the tail for the next gateway. An application that speaks HTTP itself must do the same, or begin to send tails after the upgrade. A header would have spared it that, but would be passed over in silence.

**Cost.** Two requests for each page at such a gateway, whose own pages get no late check elsewhere.

**Test.** `test_a_gateway_of_the_last_release_is_asked_without_the_tail_and_the_next_gets_it`.
