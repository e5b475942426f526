# Unchanged tests stopped testing a start with a wrong clock

## Who found it
A second reading of the changes to tests, by a model.

## How it showed
Nothing failed. The stories that start a validator with a wrong clock all still passed, since the validator no longer went by that clock.

## Cause
A validator now keeps its count of the time through a restart of its process, and so the simulator's `kill` keeps it too. Only `cut_power` leaves it with its wall clock alone. The stories used `kill`.

Other checks had lost their point in like ways:

| Check | Why it was weaker |
| --- | --- |
| `f_plus_one_validators_that_stayed_up_vouch…` | It was deleted, and the stories in its place skip the outage instead of running through it. |
| `a_confirmation_outlasts_a_kill` | It stopped before a step that had failed in 4 of 20 runs on a busy machine. |
| Three tests of `doubted_clocks.rs` | After a boot, a validator doubts until a quorum has answered, and no peer did. |
| `settle` in the check of promises | It trusted `lag_ms`, which now begins anew after a pause or a cut. |
| The runbooks' tests | Their folder was private, so the check of a credential's mode passed whatever the mode was. |

## Fix
The stories play both ways to stop (`STOPS`). The deleted story is back, the test of a confirmation goes on until an entry is saved, and the peers answer. `settle` also waits until each validator has retrieved what any had when it began. The tests of installing, members and mirrors run in a folder that everybody may enter.

The failure in 4 of 20 runs did not come back in 20 runs, and its cause is unknown.

## What it cost
Two stories failed once their machines booted. Both are expected failures, and are in the known issues.

- **Entries are refused just after a power cut of all.** With a latency of 2 s, the three validators with right clocks refused an entry as `Overloaded`. They put no time on a batch before a quorum has answered them. The first guess, that they refused it for their clocks, was wrong. The stories against backdating now send a refused entry again, and allow no refusal after a `kill`.
- **A validator that boots a year ahead believes its clock** beside two peers that doubt theirs and one that is down. A quorum has answered, and nobody contradicts it. The log's time stays true.

## Test
`right_clocks_refuse_no_entry_after_a_short_power_cut_of_all`, `two_clocks_that_have_leapt_alike_end_no_doubt_of_a_third_whose_machine_has_booted`, and the stories that use `STOPS`.
