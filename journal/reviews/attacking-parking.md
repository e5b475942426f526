# Attacking parking and hedging

## The problem

Parking (X21), hedging (X22, X23) and the gateway's new index of keys had been tried mostly in the simulator and in a model. On loopback a gateway stays at home, so no case of `checks/promises` made sure that a batch was parked.
An independent review tried to make real processes lose a saved payment, pay a key twice, reorder a list, misjudge a deadline or stop an account. It found no such fault.

## How batches were parked

The relay between a gateway and the validators now stalls the way to each validator by itself, for 0.1 to 2 s. No metric counts parked batches. But only a parked batch can get a slot after a later batch of its lane,
so the final log gives a lower bound. A repeat is a further slot of one signed batch, from a hedge or an eviction.

| case, with four validators | slots | parked, at least | repeats | unchecked blocks |
| --- | --- | --- | --- | --- |
| `parked-amid-lost-disks`, two runs | 2,874 and 3,878 | 388 and 472 | 221 and 134 | 19 and 11 |
| `parked-amid-charters`, two runs | 3,073 and 3,749 | 298 and 429 | 158 and 213 | 8 and 11 |
| three mirrors and four shards that are killed and paused, two runs | 1,907 and 4,220 | 218 and 642 | 176 and 102 | 32 and 5 |
| 48 senders of 400 KB beside chunk stores of 18 MB, two runs | 532 and 331 | 56 and 40 | 42 and 0 | 2 and 0 |
| `cut-over`, from c7995528 and its gateways' folders | 2,151 | 70 | 20 | 5 |
| `budget` | 834 | 105 | 18 | 0 |
| `retention` | 2,031 | 226 | 82 | 7 |

Only the first two are kept as cases. `power-storm` and `folders` also passed behind such relays, but parking was not counted in the first, and the second parked nothing.
Most runs had the build of 840aa431, which is from before the last tuning of the gateway's policy, and a load average of 100 to 470 on 32 cores. Some payments waited a minute, so these runs say nothing about speed.

## Failures, and what they were

- The first runs of the two new cases failed their own premise, since the count of repeats read the wrong field.
- The first runs with shards and with large senders called receipts broken. The check gave `verify` a flag that the older build lacked. Both passed with the same seed on a matching build.
- Of 27 existing cases with a new seed, 23 passed. `wrong-clocks` and `resizes` tripped over a statement that `verify` had passed with a line removed, and with an entry that had no data.
  That fits a missing disclosure, which `verify` has since learnt to refuse. `resizes` and `new-keys` also ran out of time while the machine was starved, and `cut-over` lacked the previous release.
  The first three passed with the same seed on a later build.

## What reading found

No place was found that takes a lane's tip for the end of a batch, or a block's slots for its new headers, except a validator's report of its use of quotas, which counts a parked batch when it gets its slot.

Two tests were missing. None forgot keys while a merge was under way, and the test of a burst on slow lanes had come to allow three hedges. Both were written, and pass.

## Small chunk stores

A lying payer can still stall chunk stores under 400 MB. These rules were considered, and none was built.

| rule | why not |
| --- | --- |
| Refuse a store that cannot hold the rooms. | It is the simplest, but every test of eviction uses 16 to 128 MB or less, and a cluster with such stores would not start after its upgrade. |
| Count parked bytes against a lane's allowance. | The rooms are twice the default allowances, so lying payers could then stop honest lanes even beside large stores. |
| Keep parked chunks outside the budget. | The budget would no longer be hard. |
| Let the charter state the room, and refuse a store that cannot hold it. | This removes the fault, and would delete the clearing of clogs. It needs a new part of the charter, and a small room in every test with small stores. |

The last is the one to build. An honest firm with large payments did not fill stores of 18 MB: in the run that was looked at, they peaked at 13.2 MB, and they take no more chunks from 14.6 on.
