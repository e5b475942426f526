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
