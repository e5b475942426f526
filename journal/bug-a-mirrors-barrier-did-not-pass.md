# A mirror's barrier did not pass for three minutes

**Found by** seed 903101279 of the histories with mirrors, one of 2,000. It is open, and caeb130e fails it too.

**How it showed.** Two of seven validators lie in agreement, and the log orders only in bursts. The mirror has every slot, and its current read gets no answer in 180 s. No answer is wrong.

**Cause.** It is not traced. The log's slowness may be all of it. The mirror had also found damage in its own blocks earlier.

**Test.** `a_mirror_passes_a_barrier_within_three_minutes_beside_liars` failed up to c7995528. Protocol 5 gives the seed another history, which passes.
That shows no fix, so the bug stays open. Trace it on c7995528.
