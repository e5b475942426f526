# A true offline statement across the first handover was rejected

**Found by** the first run of the promise case `offline`. G17 and that case were then eased, and the bug was left open. An independent test of the record, run by a model, showed it again.

**How it showed.** A statement of the whole log was made from a copy of a mirror's bucket, and verified with the file of the founding, which lists no mirrors. Rust and Python both refused it: "it rests on attestations, and the cluster does not say how many mirrors must agree". The tests of offline reads had missed this because `tidelog dev` writes the mirrors into the founders' file.

**Cause.** No charter lists the mirrors of epoch 0. So a statement with pages of that epoch carries the founders' signatures on their list, from a time no earlier than the end of its period (rule X20). Online, nodes sign old blocks again with the keys of the present epoch. An archive keeps the acks of epoch 0, and no founder signs the list once that epoch is over. So no list exists for a period that ends after the first handover, or after the last upload before it.

**Fix.** [The first charter's mirrors count in epoch 0 too](../../decisions/reading/mirrors-across-the-first-handover.md). Where that charter has replaced too many of them, an earlier list names the signers, and they count as retired. G17 and the promise case are as they were.

**Cost.** No format changes, and archives and statements of 0.4.0 gain from it as they are. A verifier of 0.4.0 refuses a statement with an early list, which an offline mirror sends only if the first charter has removed a mirror, changed its key or raised `agree`.

**Tests.** `an_offline_statement_across_the_first_handover_verifies_with_a_file_that_lists_no_mirror` was the expected failure. `mirrors_that_the_first_charter_has_removed_count_as_retired_in_an_offline_statement` is new. Ten new cases of `docs/vectors/statements.json` run in both verifiers.
