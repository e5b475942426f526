# A leaver answered 504 to transactions that it had refused

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** Clients posted plain transactions to a healthy validator while a charter gave its seat away. Up to ten got 504 within 0.1 s, and never reached the log. After a 504 a client may retry only at the same validator, which refused everything.

**Cause.** The orderer did refuse them. But the request also waited for the end of the validator's membership, and that came first.

**Fix.** The request first waits for the orderer's word, which a leaver gives too. Only an accepted transaction can end in 504, and that one is handed on. A gRPC stream still ends at once, with its unaccepted transactions in doubt, as after any broken stream.

**Cost.** None.

**Test.** `a_leaver_refuses_or_saves_every_transaction_that_is_posted_during_its_handover`.
