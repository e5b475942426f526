# `approve` did not count a seat that moves

**Found by** an independent test of the operator's tools in 0.4.0, run by a model.

**How it showed.** With one of four validators down, a charter gave another an address at which it did not yet listen. Nobody was warned, and the log stopped at the handover.

**Cause.** Only a change of keys counted among the f.

**Fix.** So does a new peer address. That was only a warning, which [a later fix](a-move-that-stops-the-log-was-only-warned-of.md) made a refusal.

**Cost.** None.

**Test.** `a_move_is_refused_if_and_only_if_it_takes_a_sound_seat_beyond_f`.
