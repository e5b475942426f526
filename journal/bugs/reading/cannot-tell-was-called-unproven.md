# A verifier that could not tell called a proof unproven

**Found by** a search of the code for answers of "no" that rest on no proof, run by a model.

**How it showed.** Python's `verify_statement` raised `Unproven` for a true statement if the cluster file lacked one of its payers, or if reading the file failed. `tidelog verify` called such a file no statement. It also called a statement "not true and complete" if it only did not know whose attestations count, and a gateway then answered 422.

**Cause.** Both the gateway and Python took every error that they did not know for a verdict.

**Fix.** The Rust judge marks each finding about the proof as `Unproven`, and the gateway answers 503 to all that is not marked. Python lets `UnknownPayer` and `OSError` through.

**Cost.** A Python program that catches only `Unproven` now sees those two errors.

**Tests.** `an_error_of_no_known_kind_is_no_verdict`, `test_a_payer_that_the_cluster_file_lacks_is_no_verdict`, `test_a_disk_that_fails_at_any_line_is_no_verdict`, and the end of `an_offline_statement_across_the_first_handover_verifies_with_a_file_that_lists_no_mirror`.
