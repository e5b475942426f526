# Clocks that crept ahead took turns at vouching for each other

**Found by** [an independent review](../../reviews/breaking-the-protocols-fixes.md), run by a model, on real processes.

**How it showed.** Two of four validators had started with clocks that were 20 s late. All clocks then stepped by 50 s eight times. Nobody doubted them, and the log's time was 399 s ahead.

**Cause.** A validator that its peers had vouched for moved its base to its wall clock. That gave it a fresh minute, with which it vouched for them at the next step.

**Fix.** [Peers move a base only until it reaches the time that they name](../../decisions/time/a-count-for-each-boot.md), and nobody names a time beyond its own reach. The base also outlasts a restart.

**Cost.** Peers end a doubt only if their times, as they arrive, are within 5 s of the wall clock or beyond it. A minute was enough before. Validators of 0.4.0 can still creep among themselves.

**Tests.** `clocks_that_creep_ahead_from_different_bases_move_time_by_two_minutes_at_most`, which was expected to fail, and `however_clocks_creep_their_validators_believe_them_only_a_minute_beyond_the_furthest_base`.
