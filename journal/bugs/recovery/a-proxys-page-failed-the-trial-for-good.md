# One page of a proxy stopped a validator until its restart

**Found by** an independent test of the validators' core, run by a model. Reviews had found the two related faults by reading.

**How it showed.** A proxy showed a maintenance page for 2 s during the bucket's trial. The validator said that its server ignores `If-Match`, and never tried again.

**Cause.** The trial took any answer for the object that a wrong server creates, and kept that verdict so as to leave no more objects. It kept a good verdict too, even after the server was replaced.
And all validators under one prefix made their trials on one object, and so spoilt each other's.

**Fix.** A flaw counts only if the object holds what was put. Each reading of the witness makes the trial anew, on an object that names the validator. After a trial that has left an object behind, the pauses double from 30 s.

**Cost.** A validator that waits beside a bucket makes about a dozen more requests a second.

**Tests.** `a_page_or_an_outage_from_any_request_of_a_trial_on_leaves_no_verdict`, `a_server_that_has_passed_the_trial_fails_it_once_it_is_replaced_by_a_wrong_one` and `validators_that_share_a_prefix_pass_their_trials_at_the_same_time`.
