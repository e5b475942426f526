# What the fixes of 0.3.0 cost

**With a witness in a folder, a payment on loopback waits about 3 ms longer, and 3 to 11 ms beside 63 others. With only a bucket of 50 ms, it waits fifteen times as long.** We keep both, since [the alternative forks the log](../decisions/recovery/an-exact-witness.md).

`scenarios/costs/pay.py` ran on release builds of ec3b636a and 306da148, in turn, three times each, on an otherwise idle machine with 32 cores of an AMD EPYC. Each run lasts 8 s for each row, and each application waits for
its payment before it sends the next. The table has the median and the range of the three runs' median waits, in ms.

| witness | applications | ec3b636a | 306da148 | payments a second |
| --- | --- | --- | --- | --- |
| a folder on the same disk | 1 | 20.0 (18.7 to 22.9) | 22.6 (22.2 to 23.7) | 50, then 44 |
| | 64 | 48.6 (43.9 to 50.1) | 53.1 (49.5 to 59.4) | 1,249, then 1,152 |
| a bucket of 50 ms | 1 | 21.3 (19.9 to 23.5) | 335 (329 to 336) | 47, then 3 |
| | 64 | 47.8 (45.3 to 58.7) | 743 (703 to 764) | 1,297, then 94 |

The folder's ranges overlap, but the new build was slower in each of the three pairs. The bucket's 314 ms are about six puts in a row. Under load that doubles, which fits a step that also waits for the put under way.

The figures are for all fixes together. Those beside the witness that touch a payment are the check of the clock in each poll, the predecessors in lists, the history's reach, and the check of each block's parent. We did not time them singly.
Nor did we measure peak throughput, a network share, or wide-area links.

## The later fixes

c255348d adds the voters' look at the clock, the check of leases, a checksum of each own transaction, and the gateway's new rules of retention. It was timed in the same way, with runs of 6 s.

| witness | applications | ec3b636a | c255348d |
| --- | --- | --- | --- |
| a folder on the same disk | 1 | 19.0 (18.4 to 19.5) | 21.4 (20.7 to 22.9) |
| | 64 | 44.2 (41.8 to 47.5) | 47.2 (45.8 to 47.6) |
| a bucket of 50 ms | 1 | 20.1 (19.0 to 20.7) | 331 (331 to 332) |
| | 64 | 47.0 (43.1 to 52.5) | 663 (580 to 709) |

The gap is no wider than before. The same runs played `scenarios/speed/third-slow-16.toml` on kernel links, and all six kept every bound. Both builds saved about 59,700 a second, with a p99 of 1.50 to 1.54 s before, and 1.52 to 1.58 s after.
The allowance for a process's own stalls came later.

761c8cd7 adds that allowance, conditional puts, invitations, votes in advance and the new wait for the time. Its runs lasted 4 s.

| | ec3b636a | 761c8cd7 |
| --- | --- | --- |
| a folder, 1 application | 19.3 (18.9 to 20.3) | 20.3 (20.0 to 20.5) |
| a folder, 64 | 42.4 (40.3 to 49.7) | 45.8 (44.6 to 47.3) |
| a bucket, 1 | 19.8 (18.5 to 20.3) | 330 (329 to 380) |
| a bucket, 64 | 44.2 (41.6 to 46.5) | 700 (641 to 704) |
| `gateways/thin-link-16`, the median | 663 (659 to 771) | 667 (631 to 679) |
| the same, the p99 of the other firms | 1,135 (1,039 to 1,383) | 1,199 (907 to 1,199) |
| five liars flood three of 16 validators, at 200 transactions a second, the p99 | 799 (739 to 803) | 739 (727 to 843) |

All runs kept every bound. On a saturated machine, invitations had seemed to raise that last p99 in three pairs of three. On the idle one they do not, so they stay. They have not run on more than 16 real validators.

17bbf8ae has all the fixes. Its runs lasted 4 s too, and the host took processor time from three of the six.

| | ec3b636a | 17bbf8ae |
| --- | --- | --- |
| a folder, 1 application | 18.6 (17.9 to 21.4) | 22.1 (20.8 to 23.4) |
| a folder, 64 | 41.0 (40.9 to 46.7) | 51.6 (46.5 to 54.8) |
| a bucket, 1 | 19.3 (18.5 to 19.7) | 382 (332 to 409) |
| a bucket, 64 | 45.6 (40.5 to 48.8) | 603 (575 to 627) |
| `membership/hand-over-16`, the median | 449 (447 to 449) | 453 (451 to 457) |
| the same, the longest stall | 910 (850 to 940) | 860 (830 to 900) |

All runs kept every bound. With 64 applications and a folder, the gap is 11 ms where it had been 3 to 5. The slowest run was an undisturbed one, so we cannot put that down to noise, and we have not traced it.

The waits for the time cost availability too. With a view timeout of a minute, full lanes and one late clock, one run resumed 122 s after an outage. Before the last of those fixes it took 22 s, and backdated 51 entries.

Five more runs each of caeb130e and 17bbf8ae gave 51.1 (43.3 to 51.5) and 48.2 (42.6 to 48.5) ms for 64 applications with a folder. So the fixes between those two have not widened the gap, and runs of one build differ by up to 8 ms.
