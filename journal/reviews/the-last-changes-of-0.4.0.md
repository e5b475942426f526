# The last changes of 0.4.0, read and tried

**The last changes for speed lost no payment, gave no wrong answer and hung nowhere. One test of overload had passed only by its seed, and [that bug is open](../bugs/agreement/false-claims-under-overload.md).**
A model that wrote none of the code did this work. The runs used a development build of 1ea2390b, on a machine with a load average of 130 to 410.

## The product

| change | by reading | on real processes |
| --- | --- | --- |
| [A gateway wakes less often](../../crates/gateway/src/driver/rounds.rs) | Every answer, sending, change of role or slot, and exclusion still wakes the thread. Only gauges, the other reasons of `/readyz` and the news of a failed write can be a tick of 250 ms later. | 60 lone payments took 24 to 54 ms. With the log stalled, `pending` came in 1 ms and outlasted a kill, and SIGTERM took 10 ms. Cancellations and both kinds of deadline worked. |
| Keys remember a true signature | The memory belongs to one key, and holds the whole signature and the digest that was signed. That digest covers the cluster. Python's cache also has the key. | Rust and Python refused eight bent receipts, each just after the true one. Python refused the true one for another cluster. |
| A doubting leader opens its view | It sends only the certificate that A10 would have repeated, which each receiver verifies. It votes for nothing more, and sends that once. | The promise case `wrong-clocks` held. |
| A fallback renews its reason | Only the text and the warning change. | `fallback` held. |
| Lanes take turns | A batch always takes its first payment, so the smaller batches of a lane that has failed shut none out. | 950 KB were saved 1.8 s after all validators had restarted. |
| The queue's reserve | The memory stays bounded, and the disk's room is checked apart from it. | `overload` held. |
| The shards' estimate and second deals | The oldest batch is still dealt again without the added wait. | `shards` held. |

The case `deadlines` held too. Two gateways of one account also paid through 17 kills and pauses, and the log had each of that run's 1,340 saved keys once, where the answers said.
c31d07cd, 052aa8c5 and 171f6383's search for pairs by address were read, and no fault was found. The first two were not in the build.

## The changed tests

All changes to the tests of d8f029f4 are as strict as before, with one reservation.
In the simulator, liars now vote in place of a newcomer whose only machine its leaver still needs. Such a history used to fail for that lack of a machine, and now goes on, with every check on the leaver's batches.
But the liars also help if too few validators have entered the epoch for another reason while a leaver holds batches, and nothing counts how often they help.

Two new promise cases were eased after their first run, and one passed only when it was run again with more processor time. [Their review](the-promises-of-0.4.0.md) says so.
The bug that `offline` avoids is a known issue, and C4 allows the refusal that `shards-and-charters` now waits out. The first failure of `lying-carriers` has starvation as its likely cause, and no proof of that.

Twelve new or changed tests of real processes and sockets ran 10 to 60 times each, 346 times in all, on four shared cores. None failed.
