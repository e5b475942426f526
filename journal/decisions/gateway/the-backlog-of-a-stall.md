# The backlog of a stall

## The problem

In `scenarios/main-job/deadlines-32.toml`, half of 32 validators pause from 25 to 35 s, and every payment has a deadline of 3 s. From 42 s none may expire, and the p99 must be under 1 s.
At 594baa71 it failed three runs of three, with 0.9 to 1.7% expired. A good day was as quick as before protocol 5, so deadlines themselves cost nothing. These runs of `good-day-32` alternated on one machine:

| | p50, ms | p99, ms | stolen processor time, % |
| --- | --- | --- | --- |
| c7995528 | 481, 473, 479 | 659, 695, 675 | 6.7, 2.3, 0.2 |
| 594baa71 | 471, 469, 471 | 639, 635, 635 | 0.4, 0.1, 0.5 |

The second run of c7995528 missed the worst firm's bound, with 1,263 ms. All runs on this page had 32 cores to themselves, `--links kernel` and disks in memory.

## The causes

A temporary build logged each gateway's moves with their reasons, and its carrier's advice. The busiest gateway has about 300 Mbit to catch up on, and a lane carries about 100 Mbps.
That takes 4 of the 7 s, so one move of about 2 s is nearly too much. It made four.

1. **The mesh took paused peers for a full uplink.** Chunks that half of all peers have not reported count as a queue (rule B2). So busy lanes advised their least, 32 KB, and needed 6 s to recover.
   All ten gateways left home, most of them for a validator that had just woken and had cold connections. Now the chunks of a peer are not timed while its stamps are missing too.
2. **One late batch took the batch limit from 4 MB to its floor of 336 KB,** since the limit fell to five sixths of that batch's size. A stall makes a small batch late in every lane.
   Now a batch under the floor lowers the limit by a third, so seven in a row still reach the floor.
3. **A gateway that catches up fills its lane, and then left it** as crowded or overloaded. Now a carrier has as long as the stall has lasted, up to 10 s. It is still left if it falls silent, loses a race or admits to less than half of the load.

## What each change gains

Each figure is one run, and runs differ widely: the unchanged build expired 6.9% here.

| build | expired from 42 s, % | p99 from 42 s, ms | stolen, % | |
| --- | --- | --- | --- | --- |
| unchanged | **6.9** | **none** | 0.3 | The busiest gateway let payments expire until second 49. |
| 1 | 0 | **2,007** | 0.9 | Nobody moved in the stall. Three moved after it. |
| 1 and 2 | 0 | 883 | 0.7 | Four moved as crowded. |
| 1, 2 and a first form of 3 | 0, **0.15** | 859, **1,815** | 11.2, 0.3 | That form held back only moves from crowded lanes. A gateway in Asia left as overloaded in both runs. |
| **1, 2 and 3** | 0, 0, 0 | 675, 795, 643 | 0.3, 0.1, 0.1 | No gateway changed its carrier. The last payments to expire were due in seconds 37, 37 and 38. |

Changes 2 and 3 were not measured without 1. With all three, `good-day-32` passed its one run with a p50 of 467 and a p99 of 635 ms (0.1% stolen).
All three make the system slower to believe in a thin link, so `drop-32` ran once too. It passed with a p99 of 1,095 ms and a longest wait of 2,177 (0.2% stolen). The other scenarios were not run again.

## What failed

| try, without the changes above | expired, % | p99, ms | stolen, % | |
| --- | --- | --- | --- | --- |
| A batch that is over 1.5 s late does not lower the limit. | 0 | **2,543** | 0.3 | All gateways still fled, and cold connections lowered some limits anyway. |
| The same, with no races, and no probes for 10 s after a stall. | **2.6** | **none** | 0.7 | Staying at a home that advises 32 KB is no better. This run revealed cause 1. |
| A payment that is already late is signed without its data and topics. | 0 | 975 | 0.1 | The lab failed the run, with a failure for each of its ten applications. |

Our first guess was that gateways lose their time by uploading dead payments. The last try shows a real gain: nothing that was due after second 35 expired.
But the receipt of a late payment would no longer show that payment, which the lab checks, and a start could not rebuild such a batch from the journal as it is. It also left every needless move in place, and does nothing for payments without deadlines.
It remains the way to go if a backlog must clear faster than the link allows.

## What remains

A lane's first large batch meets cold connections. In Asia, that left one limit at 426 KB from the start of the load, and it rises only with batches of that size. So this gateway is often the last to catch up.
