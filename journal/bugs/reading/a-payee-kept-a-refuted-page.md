# A payee kept a refuted page behind a balancer, or after its gateway restarted

**Found by** [a review of the readers](../../reviews/breaking-the-readers-and-the-export.md), run by a model, and by the design of the late check.

**How it showed.** A payer and two mirrors gave a gateway a false page. If the application took its next page at another gateway, or the first one restarted, nobody ever told it to discard.

**Cause.** Only the process that had served the page knew of it. And that told only requests which began no further than its own reads had got.

**Fix.** Each page names a `tail`, which the application sends with its next request, and which any gateway compares with its own reading. A gateway that knows of a refutation tells every read that begins behind it. [The decision](../../decisions/reading/a-tail-that-the-reader-carries.md) has the options.

**Cost.** An application over HTTP or gRPC must pass the tail on, or it is covered only by the gateway that served it. A gateway hashes each payment that it reads by topic, and reads a tail that it has not seen. After a refutation, a reader that begins behind it must send `discarded` until that gateway restarts.

**Tests.** `crates/gateway/tests/reads/refutations.rs`, and `test_each_request_has_the_last_pages_tail_and_what_was_discarded_at_another_gateway` for Python.
