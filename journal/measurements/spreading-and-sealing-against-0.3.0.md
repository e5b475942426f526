# Spreading and sealing, against 0.3.0

Since 0.3.0 (c7995528), gateways spread and hedge their batches, lanes have no pace, and payments are sealed, which adds 22% to their bytes. On a good day, payers wait as long as before, payees wait longer, and the cluster uses 19% more processor time. **When f + 1 links drop, the new code missed three bounds that 0.3.0 held, in the only pair of sound runs.** No run broke a promise.

## Method

Release builds of two commits took turns on one virtual machine of 32 cores (AMD EPYC), the older first. Both read the same scenario file.

```sh
target/release/tidelog-lab run scenarios/main-job/good-day-32.toml --links kernel --data /dev/shm --out out
```

The host has other tenants, and a run with over 10% of its processor time stolen says little. The changes were measured only together. Times are in ms, and bold figures miss their bound.

## A good day: `main-job/good-day-32`

| | c7995528 | e7496468 | bound |
| --- | --- | --- | --- |
| stolen, % | 0, 0, 2.4 | 0, 0, 0 | |
| saved a second | 41,024, 41,044, 41,010 | 41,036, 41,000, 40,989 | 40,500 |
| p50 | 473, 465, 471 | 473, 469, 467 | 520 |
| p99 | **791**, 631, 639 | 623, 623, 611 | 750 |
| the worst firm's p99 | **1,015**, 651, 695 | 703, 723, 643 | 900 |
| the payee's p99 | 1,019, 827, 907 | 1,111, 983, 1,047 | 1,300 |
| mean time in agreement | 179, 183, 185 | 192, 192, 191 | |
| mean uplink, Mbps | 21.9, 21.7, 21.7 | 25.8, 25.7, 25.7 | |
| processor time of the whole run, s | 1,195, 1,175, 1,231 | 1,462, 1,422, 1,411 | |
| cores of all gateways | 1.61, 1.52, 1.59 | 2.29, 2.17, 2.18 | |

e7496468 does not yet have the changes that take certificates off a busy leader's path (1f8ce557 and da8068e0).

## The drop: `main-job/drop-32`

The rows are in the order of the runs. *New* is a30c3907 with those changes to the leader, built without `--locked`. The last two rows ran on another machine.

| commit | stolen, % | p99 | longest | p99 in the drop | a slow firm's p99 | the payee's p99 | mean agreement in the drop |
| --- | --- | --- | --- | --- | --- | --- | --- |
| bound | | 2,000 | 3,500 | 1,500 | 2,000 | 3,000 | |
| c7995528 | 42 (says little) | **19,199** | **20,409** | **19,711** | **7,135** | **19,583** | 1,143 |
| new | 31 (says little) | **8,383** | **16,305** | **5,439** | **11,327** | **8,511** | 1,393 |
| c7995528 | 35 (says little) | **4,607** | **6,284** | **3,967** | **4,223** | **4,863** | 741 |
| new | 30 (says little) | **4,639** | **5,550** | **4,191** | **4,191** | **4,927** | 1,255 |
| c7995528 | 1 | 1,223 | 2,695 | 1,039 | 1,967 | 1,383 | 327 |
| new | 0 | **2,191** | 2,891 | **2,335** | **2,367** | 2,559 | 472 |
| 97653c37 | 43 (says little) | **36,351** | **37,286** | **36,607** | **29,823** | **51,199** | 3,584 |
| bc7d21f0 | 21 (says little) | **6,975** | **8,797** | **6,975** | **5,695** | **7,199** | 1,293 |

The last two runs also missed the bound of 40,000 saved a second, with 31,463 and 38,393.

In the sound pair, the mean wait in the drop rose from 695 to 889 ms. Agreement has 145 ms of that rise, and dispersal 45 ms. The mean uplink rose from 21 to 25.7 Mbps, and the machine was 73% busy instead of 57%.

**The cause is not known.** The last two runs were meant to show whether the changes to the leader are to blame, since 97653c37 lacks them and bc7d21f0 has them. Too much time was stolen from both. An untested guess is that the extra bytes fill the links of 10 Mbps, where votes then wait. The next step is to repeat that pair on a quiet host, and then to pay in the clear.

`main-job/lost-region-32` and `tails/large-firm-20` were not run in this comparison.

## Sealing is not what fails the drop

The guess was that sealing's 66 bytes overfill the thin links. Two more runs of `drop-32`, with the leader's mends and 2 to 3% stolen, refute it.

| payments | p99 from 35 to 85 s, ms | views that failed |
| --- | --- | --- |
| 184 bytes, so that a sealed one is as large as before | **2,007** | two |
| 250 bytes | 1,019, and every bound holds | one |

Both lose their leader when the links fall. The run that missed lost a second one 10 s later, which cost everybody 2.6 s, and it was like the other run in all its other seconds. So the miss is one event that comes in some runs, and no steady loss.
Its cause is not traced. It came just as the first leader's ban ended, and about when a pause of early tips would.
