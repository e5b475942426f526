# Agreement under load

**A leader no longer verifies certificates that nobody asks for, nobody verifies them just when a block waits, and a leader is not replaced for being busy. A lane is early only with as many bytes as it has shown that it carries.**

## The problem

Once gateways spread their batches over all lanes, one traced run of each scenario on 128 machines missed its targets. The machines had 4 cores, of which other tenants took 14% at the median and 43% at the 90th percentile.

| what the traces showed | payments of 250 bytes | of 2 KB |
| --- | --- | --- |
| first offer to certificate, at the median | 265 ms | 430 to 590 ms |
| a proposal to its block, where an idle cluster took 310 ms | 430 ms | about 700 ms |
| the ordering thread's share of a core: the leader, and the median validator | 54%, 32% | 57%, about 40% |
| leaders in a minute | 6 | 17 |

- **The leader verified the certificate of every batch,** 280 to 370 a second, on the thread that also counts the votes. It worked ahead only while an instance was free, and under load none is. So all checks came just when a proposal was due, and held up the block that had freed the instance too. Voters that lacked chunks did the same just when their vote was due.
- **Most changes of leader were voluntary.** A leader's pongs wait for its busy thread, so it seems farther than the best of 127 idle peers. It named a successor, which then became as busy.
- **The first 4 s were one withdrawal, in both runs.** Lanes on thin links had been prompt with empty batches and those of 65 KB. Their next, of 250 KB or more, reached the leader in 0.3 to 0.5 s and had certificates after 0.9 to 1.5 s. The leader withdrew after about 0.8 s, and the next block came 2 s later, from a far validator that first had to verify over 300 certificates.

## What changed

The rules are V4 and V5. A false certificate that a leader has trusted costs what an early tip without chunks does, and leads to the same ban. Liars cannot take turns, since a leader trusts nobody while it ignores somebody.

`cargo run --release --example many_lanes` gives each simulated validator a link and a processor with limits. It has 64 validators with the batches a second and the chunks of 128, and counts a batch only after its account's earlier ones.
Its defaults are harsher than the machines were, so the gains below are larger than those to expect there. Each cell is one history: the longest wait in the first 4 s, and then the median and the p99 of the next 5 s, in ms.

| change | seed 3 | seed 2 | seed 4, `--crowding 1.6` |
| --- | --- | --- | --- |
| none | 4,308; 2,003 / 3,215 | 2,846; 1,476 / 3,148 | 1,912; 551 / 711 |
| only early tips by size | 2,951; 1,152 / 1,947 | 2,203; 1,847 / 4,208 | |
| only verifying ahead | 2,571; 852 / 1,794 | | |
| only a leader that stays for 4 s | 1,754; 891 / 1,777 | | |
| only unverified certificates | 4,066; **2,449 / 6,288** | | |
| all but unverified certificates | 1,743; 704 / 1,705 | 2,230; 913 / 3,538 | 1,877; 556 / 720 |
| **all** | **1,630; 599 / 1,428** | **2,004; 681 / 3,124** | **1,906; 545 / 696** |

"All" also has 3n ms more before a withdrawal, and a next leader that verifies ahead. Those two were not measured by themselves. The distrust while somebody is ignored came after these runs, which have no liars.
Unverified certificates alone did harm, perhaps because a late proposal then has all of them verified at once.

**Where the leader has time to spare, nothing is gained,** as seed 4 shows. **Nor was anything gained on full links.** With `--crowding 1.4 --link-share 0.4 --chunk-bytes 6000 --seconds 8`, seed 2 had 5,886; 996 / 2,625 before and 5,278; 1,004 / 2,882 after. Its start still cost a view.

## On 128 machines

This is one traced run of each scenario, on other machines than before, with 12% stolen at the median. The gateways' choice of carriers and the payee's reads had changed too, so not all differences are due to this page's changes. **Both runs miss their targets.** Payments of 2 KB were not run again.

| `firms-128` | before | after |
| --- | --- | --- |
| until saved: the median and the p99, ms | 899 / 1,391 | 823 / **1,423** |
| first offer to block at the median, once steady | 650 to 680 ms | 555 to 620 ms |
| a proposal to its commit certificate | about 430 ms | 340 to 400 ms |
| blocks a second | 9 | 10 to 11 |
| leaders after the first 8 s | 4 | 1 |
| first offer to block at the p99, in the first 5 s | 3.8 s | 2.3 s |

The start still ended the first view of four instances, and early tips were then off for 10 s. In the steady state the lock round took 190 to 240 ms and the commit round 150, where an idle cluster took 130 and 115.
So waiting for early chunks costs about 50 ms, and busy machines about 35 ms in each round. Some 230 ms of a payment's wait lie outside the way from the first offer to the block.

**`drop-128` was worse than [before batches were spread](../../where-the-time-goes.md):** 1,096 / 2,848 ms in the drop, against 836 / 1,272 on machines with 3% stolen. The traces show the following. The causes are our reading of them, and none has been tested.

| what the traces show | the likely cause, and what to try |
| --- | --- |
| Certificates took 350 to 370 ms, against 240 before the drop. Early tips were on in at most 39% of the proposals, and in none for 20 s. A proposal took 330 to 470 ms. | Every quorum needs all 85 fast validators and a thin one. A block so waits for the certificate, its way to the leader, and two rounds. That is about 740 ms, which the run reached only after 40 s. |
| Thin lanes still carried 13 batches a second 10 s into the drop, and 3.5 after 30 s. Their certificates took 0.8 s at the median and up to 2.2 s, against 0.36 s. The median from offer to block fell from 1,080 to 740 ms as they became fewer. | An account's later batches are parked until such a batch is ordered, so 1 to 4% of the batches delay many more. One carrier for each account had no such coupling. Their lateness probably also keeps early tips paused. Gateways should try a doubtful lane only with a copy of a batch that a good lane has too. |
| Validator 4 led when its link fell. It then stayed 3.6 s behind, and fast-forwarded every 3 s. Its downlink was full, and dropped another 9 Mbps. The other 42 thin validators had their blocks within 0.14 s of the leader at the median, and three that we looked at used 6 to 7 Mbps. | Certificates and acks grow with the number of busy lanes, and leave a thin link little room. A validator that is behind also asks several peers for decisions and recent blocks on the control connection, which is not paced, and asks again when the answers are late. That would keep its link full. It should have one such request open at a time. Its firm waited 25 s, and should leave such a home. |

## Wrong guesses

- *Early tips are paused with so many lanes.* In the steady state they were on: a block's newest batch was offered about one instance's time before it.
- *Offer to block is the time of agreement.* A parked batch gets its slot after its account's slowest earlier one. With payments of 2 KB, a block came 0.9 s after the certificate at best, and 1.3 s at the median. We take the difference for parking, which the condensed traces cannot show.
- *Proposals should be spaced by the time that instances really take.* They did leave in bunches, which by arithmetic costs 22 ms. With that spacing the medians were 605 and 685 ms, against 599 and 681 without, so it was left out.
- *A lane's rate can fade by a quarter with each batch.* The first version had that, and a p99 of 825 and 869 ms in two calm histories, against 715 and 703 before. Only a late certificate lowers the rate now.

## A gap in the simulator that the new timing showed

In seed 8 of the histories with parking, a validator called a batch parked, and then left by a handover proof without the block that gave the batch its slot. Its client was never answered.
Our first mend had it drop the batch, and the simulator rightly refused that: a dropped sending must get no slot. The real port ends all streams of batches when its validator leaves, and the simulated one did not. It does now.

## Not done

- A leader still carries batches and serves downloads like any other validator.
- A withdrawal still goes to a leader from the rotation, however far. A link that collapses under an early tip still causes one.
- A window of 8 would halve the wait for the next proposal, for up to twice the work on blocks. It was not tried.
