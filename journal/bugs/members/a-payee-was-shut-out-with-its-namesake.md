# A payee was shut out when a node of its name left

**Found by** an independent test of earlier leads in 0.4.0, run by a model.

**How it showed.** A firm that was only paid gave up a mirror that had its party's name. Payments to it were still saved, but every locked port denied its gateway.

**Cause.** A party's access was inferred from the names of nodes. The reverse held too: a payer whose keys were all struck off kept reading while some node had its name.

**Fix.** A view key is admitted while the charter lists it, unless its payer's signing keys are all struck off. One use of a name remains, so that an upgrade lets no expelled firm back in: the expulsion of a validator shuts out the view key that a party of its name had then.

**Cost.** A party whose namesake left without an expulsion reads again after the upgrade, until a charter strikes it off.

**Test.** `a_firm_that_is_only_paid_reads_until_its_key_is_struck_off_whichever_nodes_leave`.
