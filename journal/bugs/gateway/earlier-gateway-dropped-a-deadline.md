# An earlier gateway dropped a deadline, and the new clients called that success

**Found by** an independent test of clients, run by a model.

**How it showed.** `tidelog submit --not-after` and Python's `pay(not_after=)` met a gateway that still ran c7995528. Both payments counted an hour after their deadline.

**Cause.** The deadline travels in a header and a protobuf field, and both are ignored where they are unknown.

**Fix.** Before they send a deadline, both clients ask for the gateway's schema, and refuse if that has none. A form that the earlier gateway refuses would be safer, but 0.4.0 would refuse it too.

**What is left.** A balancer may send the question and the payment to different releases, and a proxy may not pass the question. Other programs' gRPC code loses `to` in the same way. No change of ours reaches those, so the manual gives the order of the upgrade.

**Cost.** One request more for each `submit --not-after`, and for each Python client that uses deadlines.

**Tests.** `submit_sends_no_deadline_to_a_gateway_whose_schema_has_none` and `test_a_gateway_that_knows_no_deadlines_is_sent_no_payment_with_one`.
