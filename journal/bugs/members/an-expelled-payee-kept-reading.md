# An expelled firm that was only paid kept reading

**Found by** an independent test of earlier leads in 0.4.0, run by a model.

**How it showed.** A firm ran a validator under one name, and was a party under another. After its expulsion its gateway still read the log at other firms' locked ports. No command could end that, and none said so.

**Cause.** A party lost its access only if a node of its very name had left. No charter can drop a party, since a topic never loses its owner.

**Fix.** `--strike-key NAME=all` now also takes a party without an account. It gives that party a view key whose secret nobody knows, as payers' keys are struck off. That is an ordinary change of key to 0.4.0, so it needs no new protocol, and a later `--party` undoes it.
No charter says which names belong to one firm, so every draft with `--expel` tells its approvers that. Refusing such a draft was rejected, since many firms have no other name.

**Cost.** The drafter must name the firm's parties.

**Test.** `a_firm_that_is_only_paid_reads_until_its_key_is_struck_off_whichever_nodes_leave` and `a_party_that_is_only_paid_can_be_struck_off_come_back_and_be_struck_off_again`.
