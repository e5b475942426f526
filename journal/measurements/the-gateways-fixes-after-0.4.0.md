# What the gateway's fixes after 0.4.0 cost

**The lease on the parties, the journal of changes and the other fixes from fb3491b7 to 017d4a04 cost about 5% of the rate of small payments over gRPC. Nothing else changed by more than the runs differ.**

The command was `cargo bench -p tidelog --bench gateway -- --seconds 8 --warm-up 4`, with the flags below. The gateway had four cores of a virtual AMD EPYC that ran nothing else, and its folder on the disk. Four validators were on loopback.
The builds ran in turn, three times, and every answer was compared with the log. No audit log was kept.

| flags | fb3491b7, a second | 017d4a04 | fb3491b7, µs each | 017d4a04 |
| --- | --- | --- | --- | --- |
| `--open 2000` | 198,000, 204,000, 205,000 | 191,000, 191,000, 201,000 | 10.1, 9.6, 9.1 | 9.7, 9.8, 9.2 |
| `--bytes 2000 --open 500` | 52,500, 57,200, 60,500 | 58,300, 57,000, 55,400 | 36, 32, 30 | 31, 32, 33 |
| `--bytes 100000 --group 4 --open 100` | 1,295, 1,310, 1,378 | 1,300, 1,324, 1,347 | 1,286, 1,252, 1,182 | 1,288, 1,239, 1,239 |
| `--http --open 2000` | 22,500, 23,500, 24,500 | 24,300, 22,900, 22,700 | 137, 132, 133 | 134, 144, 144 |
| `--http --bytes 100000 --open 200` | 1,019, 990, 983 | 999, 936, 1,017 | 2,093, 2,039, 2,081 | 1,955, 2,054, 2,046 |
| the library reads the first row's log | 407,000, 393,000, 393,000 | 389,000, 374,000, 395,000 | 2.8, 2.8, 2.9 | 2.9, 3.0, 2.8 |

In the first row the driver's thread was the limit, and took 3.8, 3.8 and 3.6 µs for a payment, against 3.5, 3.5 and 3.6. We did not trace which fix added that.
[It now takes 2 µs](../decisions/gateway/a-driver-that-only-decides.md), and the rate is half as high again as at fb3491b7.
