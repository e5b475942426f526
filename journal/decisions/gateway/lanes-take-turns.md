# A large firm's lanes take turns

**Among lanes that are about as good, a batch goes to the one that has rested longest. A lane that has failed is eased back in.** This wins back most of what one large account had lost. `large-firm-20` and `thin-uplinks-10` still miss their bounds.

All figures are in ms. Those of real processes are from a 32-core machine that ran nothing else, with kernel links and under 1% stolen, unless a row says otherwise.

## The problem

Since [lanes are chosen by their stated speeds](a-predicted-finish.md), one large account had been slower. We ran `scenarios/gateways/one-account-24.toml` on both versions in turn, and split each batch's time with [`scenarios/costs/batches.py`](../../../scenarios/costs/batches.py).

| its load "large" | 19e50f52 | 51499aa7 |
| --- | --- | --- |
| the payments' p99 | 1,519, 831, 799 | 1,071, 1,079, 1,063 |
| until the carrier has a batch, p90 | 83, 75, 75 | 120, 124, 123 |
| until its certificate, p99 | 564, 403, 389 | 632, 627, 630 |
| lanes | 8, 8, 8 | 5, 6, 7 |

The first run of 19e50f52 was still working off its cold start. The former cost counted a lane's recent batches, and so went round all near lanes. The new one takes a lane for free as soon as its stated rate has had time for the last batch.
But lanes stated 15 to 20 MB a second, where a link of 250 Mbps disperses 12.5. We infer that one batch at that pace fits the link's queue, and that two in a row overflow it. The drops were not counted.

## The options

The model is that of 128 lanes. Its bounds were not changed, and they ruled the first rows out.

| option | "large", p99 | the model |
| --- | --- | --- |
| a cost for each recent batch, which fades within a certificate's time | 835, and 815 with a higher one | 87 lanes for payments of 2 KB, where 68 do. Thin and far lanes get batches. |
| the same with a cap of 80 to 120 ms | not run | A lane that says it is thin still gets batches. |
| turns among lanes that cost at most 60 ms more, unused ones included | 831 | One account of 100,000 a second has a mean p99 of 2,185 in five histories, against 1,845. |
| the same, but an unused lane only when the best is busy half of the time. A lane rests for three dispersals | 839, 1,039, 803 | 1,799 |
| **the same, and a lane rests for five dispersals** | **907, 787, 891** | **1,883** |

**That is a trade-off.** On even links, every further lane helps. On swinging links a further lane is cold, and may be thinner than it says. So a firm takes one only when it must, and keeps those that it has.
The model's stories are chaotic, and a small change moves one history's p99 by up to 1,000. We tried about twenty settings against them, so passing their bounds says less than the means do.

## The smaller changes

None of these was timed by itself on real processes.

| change | why | what it gained |
| --- | --- | --- |
| Home's round trip is the least that it has shown. | A stream that was opened during a pause took the pause for distance, we infer. | Home had none of the batches from 44 to 67 s of `large-firm-20`, and now has about a quarter. |
| A penalty does not fade while its carrier is down. | Home was then used at once, and needed 1,505 for a certificate while it caught up. | That wait of 2,043 was in none of three further runs. |
| A lane that has failed grows twofold. | After a restart, 2.4 MB took 1,815 to be certified. | The first batch then took 1,026. |
| A stream is cold after 1.5 s without an upload. | An idle far stream took 1,030 for an upload that otherwise takes 200 to 300. | Together with the penalty that does not fade, the model's 40 firms use 59 lanes, against 63. |
| A batch is not hedged just after its dispersal. | Such a hedge came second in `opening-bell-7`, and was a repeat. | The model's bursts repeat 0.0018 of their bytes, against 0.0034. |
| The timer's hedge also doubts what its carrier calls parked, and such a claim gets 0.3 s. | The test of two lying carriers had passed only because one of them had no batch. | With both in use, 2,750 fell to 2,350 with the first part, and under the bound of 2,300 with both. |
| Keys that a small batch leaves behind cost their dispersal too. | A lane that boasted and took only small batches looked cheapest. | Its test had 1,300, and is within its 1,100. |

Letting far lanes grow fourfold made `large-firm-20` worse in one run, with a p99 of 2,271 against 1,943.

## Where the scenarios stand

The three small scenarios ran at once, which kept the machine 80% busy. `thin-uplinks-10` has the default links. The last two rows are of earlier steps, which lack the longer rest and the rule on dispersed batches.

| scenario | figure | bound | all runs |
| --- | --- | --- | --- |
| `one-account-24` | p99 of "large" | 1,500 | 907, 787, 891 |
| | p99 of "many" | 1,500 | **1,535**, 1,143, 1,279 |
| `opening-bell-7` | share of repeats | 0.001 | 0.00098, 0.00004, 0.00003, and all other bounds held |
| `after-the-outage-11` | longest wait | 12,000 | 11,632, 11,334, 11,017, and all other bounds held |
| `thin-uplinks-10` | the wallet's longest wait | 5,000 | **8,500**, 4,864, 3,920 |
| | its p99 from 31 s on | 2,000 | **8,383**, **3,487**, **2,239** |
| | the payee's p99 | 3,500 | **8,895**, **3,551**, 2,495 |
| `large-firm-20` | p99 | 1,500 | **1,871**, **1,919**, **1,855**, with longest waits of 2,114 to 2,222 |
| `drop-32` | p99 from 10 s on, and the longest wait | 2,000 and 3,500 | 1,399 and 2,402 in one run, and all other bounds held |

Before the rule on dispersed batches, the bell repeated 0.0009 and **0.0019**. The load "many" had 1,631, 1,407 and 1,311 at 51499aa7, and 1,735, 1,135 and 1,191 at 19e50f52, so its gain is not shown.

- **`large-firm-20` allows only 0.8 s of its payments to be late, over three faults.** A fault is noticed after 0.5 to 1 s. The hedge then goes to one of up to three near lanes that are nearly full, and takes 0.6 to 1.3 s.
  A far lane needs 0.7 to 0.8 s for its first upload. The next steps are lanes that state no more than their links have delivered, and far lanes that are kept warm.
- **`thin-uplinks-10` was worked out for payments in the clear.** Sealed, its wallet brings 12.4 Mbps and not 10.3. With votes and acknowledgements that is 14.7 of the 15 that its link carries, so a backlog stays. Its validator's downloads would have to yield to the gateway, and that is not built.

## A standby

Nothing was changed. The model of `crates/chain/tests` has a standby, and a writer whose standby has just died, write within 2 s while saves take 0.5 s.
With four real validators on loopback, in 21 runs, the standby had paid after 40 to 68 ms. The former writer had paid again after 1,110 to 1,142 ms, of which 1,000 are its wait for a quiet chain.
So the earlier misses came from the busy machine. That wait is two saves where those are slow, so the way back still passes 2 s where a save takes over about 0.55 s.

## Not done

- A firm whose own link falls still waits 3 to 6 s among 128 validators.
- An untested link still states more than it has, and a gateway finds that out with payments.
