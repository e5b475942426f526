# Payers that were named by numbers blocked the cut-over

**Found by** an independent test of the operator's tools in 0.4.0, run by a model.

**How it showed.** With payers called 1, 2 and 3, account 1 had no spelling that fitted it alone. Its leaked key could not be struck off, and the cut-over could not be drafted at all.

**Cause.** One word was matched against both names and numbers, and the draft of a cut-over passed accounts to itself as such words.

**Fix.** `NAME#NUMBER` and `#NUMBER` always name one account, and the refusal says so. Forbidding such names would not help the clusters that have them.

**Cost.** None.

**Test.** `an_account_can_be_named_though_a_payers_name_is_its_number`.
