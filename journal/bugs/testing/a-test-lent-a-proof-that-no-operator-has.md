# The test of the cut-over lent a proof that no operator has

**Found by** [an independent review](../../reviews/breaking-the-stores-and-the-witness.md), run by a model.

**How it showed.** `--moved` is refused until a validator has the proof of the cut-over. The test copied that proof from another validator's folder, so nothing showed that an operator has a way on.

**Cause.** The test was eased when the refusal was added. The refusal is right, since the command would otherwise lock the running release out.

**Fix.** The test demands the refusal, starts the validator beside one peer until it has fetched the proof, and then runs the command. A second test keeps the former case, in which a folder that needs no command fetches the proof and votes in one run.

**Cost.** One more test of a few seconds.

**Tests.** `folders_go_on_from_the_handover_that_c7995528_has_ordered_even_if_they_missed_it` and `a_validator_that_has_missed_the_cut_over_fetches_its_proof_and_votes_in_one_run`.
