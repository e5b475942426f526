# A mirror's barrier did not pass for three minutes

**Found by** seed 903101279 of the histories with mirrors, one of 2,000, in c7995528.

**How it showed.** Two of seven validators lie in agreement, and the log orders only in bursts. The mirror has every slot, and its current read gets no answer in 180 s. No answer is wrong.

**Cause.** A trace of that seed on c7995528 shows that barriers did pass, one every 15 to 41 s, which is one or two bursts of the log. A follower asks for one barrier at a time, and the history had left it a queue of earlier ones. The awaited barrier stood behind them.

**Fix.** A real mirror's client port has one barrier open, which all waiting reads share, so only the simulator could fill that queue. The follower now cannot have one either.
It keeps the barrier that it is asking for and the newest, and refuses any that the newest displaces. So a current read waits for two barriers at most, whoever drives the follower.

**Test.** `the_newest_barrier_waits_for_one_other_however_many_came_before_it`.
