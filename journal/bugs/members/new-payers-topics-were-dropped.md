# A charter silently dropped a new payer's topics

**Found by** an independent test of the clients in 0.4.0, run by a model.

**How it showed.** A party became a payer with `found payer --topic` and `--add-payer`. Payments to that topic were sealed for their payers alone, so the payee could never open them.

**Cause.** The draft passed over the party in a `.payer` file if the name was listed. So did `--payer-keys`, and a cluster without parties. Of two `.party` files with one topic, and of two values of `--peer` for one node, the last won.

**Fix.** After all changes are made, the draft checks that each file's party owns every topic that the file asks for, and refuses otherwise. It refuses two values for one thing.
Adding the topics was rejected: that goes through the step which also replaces the party's view key, and its running gateways lack the new one.

**Cost.** Such a firm needs a `.party` file beside its `.payer` file.

**Test.** `every_topic_and_key_that_a_draft_is_given_takes_effect_or_is_refused`.
