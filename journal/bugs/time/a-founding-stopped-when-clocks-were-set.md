# A founding never saved if over f clocks were set in its first seconds

## Who found it
An independent review of the protocol's fixes, run by a model, on real processes. No release had the bug.

## How it showed
Two of four founders booted an hour late, and were set right a second after they began to vote. All four clocks were right, and nothing was saved in 94 s.

## Cause
The two doubted the leap. The other two [were blind](a-founder-without-a-block-vouched-for-any-clock.md), and so named no time that could end the doubt. The log's first time needed a doubter's vote.

## Fix
A validator with a blind count follows a leap of its wall clock once it has doubted that for 30 s and its head still has no time, as it would after a restart (T4). The new count is blind too: it is named to nobody, and the first checked block judges it.

The first try followed the leap at once. `f_liars_that_name_its_wall_clock_end_no_validators_doubt` then failed, since a founder kept a false leap of a year although the others could begin without it. The wait gives them time for that.

## What it cost
Such a founding waits 30 s, where 0.4.0 saved at once. A false leap is believed too if the log gets no time for that long, as a clock is that was wrong at the start.

## Tests
`a_new_cluster_needs_no_operator_however_many_clocks_are_set_right_just_after_its_start` in the simulator, and `a_founder_without_a_block_follows_a_leap_after_30_s_but_still_judges_it_later`.
