# A move that stops the log was drafted and approved

**Found by** an independent test of the operator's tools, run by a model. [The first fix](approve-did-not-count-a-moved-seat.md) only added a warning.

**How it showed.** With one validator of four down, a charter moved another to an address at which it did not yet listen. `approve` warned, but signed, and the log stopped at the handover.

**Cause.** What validators say of their health never refused a charter, since liars could then keep a leaked key in force.

**Fix.** A move can wait, so `draft` and `approve` refuse one that takes a working seat beyond f. Without an answer from a validator they count the charter's own changes. A seat that is not heard from may always move, since that is how it comes back. New keys and new seats still get only the warning.

**Cost.** f liars that call themselves unwell can hold back a move until they are replaced. Giving all seats new names takes several charters.

**Test.** `a_move_is_refused_if_and_only_if_it_takes_a_sound_seat_beyond_f` tries all 256 sets of moved and dead seats.
