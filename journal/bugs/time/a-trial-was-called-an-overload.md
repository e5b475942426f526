# Idle validators answered 429 after a restart

**Found by** an independent test of [the clock's trial](a-founders-fast-clock-held-up-its-lane.md), run by a model. That fix had caused it.

**How it showed.** Three of four validators restarted in an idle log, with right clocks. 17 of 24 first transactions were refused as an overload. With a clock that was 3 s fast, that lasted for 15 s.

**Cause.** Transactions wait in the pending queue during the trial, and the queue sheds what is a second old. Only a block with a new time ended the trial, and beside a dead leader that takes longer.

**Fix.** A trial also ends once a quorum names times that are at most 5 s behind the clock, since the rest cannot outvote it. After a restart that takes one round trip.
Where a block is still needed, as after a boot of all, ages in the queue count from the trial's end. A transaction that has waited 5 s for that end is refused for the clock, and not as an overload.
We weighed ending the trial on f + 1 peers, but from 13 validators on the others could still outvote those.

**Cost.** A client of a validator that cannot end its trial turns to another after 5 s, and not after one.

**Tests.** `right_clocks_on_trial_refuse_no_transaction_after_an_outage_beside_a_dead_validator`, `a_clock_that_is_3_s_fast_passes_its_trial_at_once_beside_a_dead_validator` and `a_trial_that_cannot_end_leaves_no_client_waiting_and_is_not_called_an_overload`.
