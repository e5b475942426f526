# A true offline statement across the first handover was rejected

**Found by** the first run of the promise case `offline`. G17 and that case were then eased, and the bug was left open. An independent test of the record, run by a model, showed it again.

**How it showed.** A statement of the whole log was made from a copy of a mirror's bucket, and verified with the file of the founding, which lists no mirrors. Rust and Python both refused it: "it rests on attestations, and the cluster does not say how many mirrors must agree". The tests of offline reads had missed this because `tidelog dev` writes the mirrors into the founders' file.

**Cause.** No charter lists the mirrors of epoch 0. So a statement with pages of that epoch carries the founders' signatures on their list, from a time no earlier than the end of its period (rule X20). Online, nodes sign old blocks again with the keys of the present epoch. An archive keeps the acks of epoch 0, and no founder signs the list once that epoch is over. So no list exists for a period that ends after the first handover, or after the last upload before it.

**Fix.** [The first charter's mirrors stand in](../../decisions/reading/mirrors-across-the-first-handover.md) if nothing else names those of epoch 0. The promise case is as it was. Our first fix also took an earlier list, and [let a false statement pass](early-list-forged-a-statement.md).

**Cost.** No format changes, and archives and statements of 0.4.0 gain from it as they are. The bug stays open if the first charter has raised `agree`, or has removed a needed mirror or changed its key, and G17 says so.

**Tests.** `an_offline_statement_across_the_first_handover_verifies_with_a_file_that_lists_no_mirror` was the expected failure. Cases of `docs/vectors/statements.json` run in both verifiers. The two tests `a_bare_file_verifies_an_offline_statement_across_…` are expected to fail.
