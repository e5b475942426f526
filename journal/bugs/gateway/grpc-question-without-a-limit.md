# gRPC's questions about a key had no time limit

**Found by** a search of the code for required work that waits for an optional source, run by a model.

**How it showed.** `GetTransaction` waited for as long as the disk or the validators did, where HTTP says 503 after 15 s. `CancelTransaction` was alike.

**Cause.** The limit was in the HTTP handler.

**Fix.** Both interfaces call `state_of`, which has the limit. A download goes on in the background, so a retry gets further.

**Cost.** None.

**Test.** `a_question_about_a_key_whose_batch_no_validator_sends_ends_as_unavailable`.
