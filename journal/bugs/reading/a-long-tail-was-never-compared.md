# A payee with a long tail got no page after its gateway's restart (partly open)

**Found by** [an independent test, run by a model](../../reviews/testing-tails-and-the-seals-memory.md). With a mirror down and a thin link, reading the tail took longer than the application's timeout, at every retry.

**Cause.** What had been read of the tail was dropped with the request.

**Fix.** The cursor keeps it, as it keeps all other progress, and the retry goes on there. It is dropped if anything is refuted meanwhile.

**Cost.** None. The first page still waits for the whole tail, which is up to 64 blocks of the topic. gRPC keeps no cursors, so a call needs a deadline that long.

**Test.** `retries_that_each_get_through_a_part_of_a_tail_finish_comparing_it`, and the expected failure `grpc_calls_that_each_get_through_a_part_of_a_tail_finish_comparing_it`.
