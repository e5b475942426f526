# Two gateways behind a balancer fought for the chain without end

**Found by** an independent test of a bank's working day, run by a model.

**How it showed.** After one restart of the active gateway, HAProxy sent new requests back to it, while an application's gRPC stream stayed at the backup. From 45 to 105 s later, 41 of 584 payments missed a deadline of 5 s, and the gateways had begun to write 17 times.

**Cause.** A gateway that had lost the chain kept its applications. It answered a stream payment by payment and left it open, it kept connections open, and it let requests wait for its pending keys. So it always had a reason to take the chain back.

**Fix.** It now ends those streams, closes those connections, and answers the waiting requests with 503. After a second loss it leaves the chain to the other for as long as that one pays the keys which it refuses. [The decision](../../decisions/gateway/settling-on-one-writer.md) has the options.

**Cost.** An application that knows only one gateway gets 503 for a pending key during those seconds, where it used to wait. A request of a stream that mixes retries and new keys gets no answer for either.

**Test.** `two_gateways_behind_haproxy_settle_on_one_writer_after_a_restart` and its twin for nginx run the manual's settings. `two_copies_that_are_both_given_keys_settle_on_one_writer` and `an_application_that_reaches_only_the_copy_that_yields_is_not_shut_out` run in simulated time.
