# A predicted finish for each batch

**Carriers state the speed of their lanes, and a gateway predicts from that when a batch would be dispersed. Measured times count against a lane only when they are clearly late.**

## The problem

On 128 machines, 40 firms used 76 to 117 lanes, and the drop's p99 rose from 1,527 to 3,951 ms [once they could spread their batches](../../where-the-time-goes.md). A batch counts only after its account's earlier ones, so a firm waits for the worst lane that it touches. The traces showed three causes.

- **An untried lane was taken for quick.** It cost about 90 ms. A home on a busy machine needs 50 to 60 ms to disperse, which counted twice. Times were forgotten after 10 s, so the search never ended.
- **While saves took over 0.7 s, each firm tried another lane every 3 s,** with real payments. At that size they always do. That is 13 batches a second, and in the drop a third of the lanes are thin.
- **A lane's quota is about what one account needs,** at 4.5 to 13.5 batches a second by its part of the bytes. A gateway saw a wait for the quota as a slow lane, and left for one with even less.

## The model

`crates/chain/src/policy/model` runs the real policy of up to 60 gateways over a sketch of 128 lanes, with the links of the traces. A minute takes about 2 s.
Its times are taken from the traced runs. Without further tuning, the former policy had 875 / 1,517 ms in it where the machines had 823 / 1,423, and 1,145 / 2,375 in the drop where they had 1,096 / 2,848.
**It does not model agreement or voters' downlinks,** so it is far too kind to payments of 2 KB. Two stories slow its order down by hand.

`HISTORIES=3 cargo test -p tidelog-chain --lib model -- --nocapture` prints these means of three histories. Each cell has the median and the p99 in ms, and the lanes that are used within 5 s.

| story | before | after |
| --- | --- | --- |
| 40 firms on the swinging links | 875 / 1,517; 81 | 848 / 1,393; 63 |
| 43 links drop to 10 Mbps | 1,145 / 2,375; 86 | 1,116 / 1,575; 60 |
| payments of 2 KB | 1,368 / 2,210; 111 | 1,278 / 1,838; 68 |
| the same with an order of 0.9 to 1.6 s | 2,587 / 3,880; 111 | 2,421 / 3,300; 68 |
| a step to twice the load | 945 / 2,072; 90 | 901 / 1,601; 67 |
| one account with 100,000 a second, beside 32 small ones | 1,153 / 2,510; 81 | 1,111 / 2,068; 59 |
| eight firms with bursts of 2 s after idle times | 930 / 2,183; 89 | 896 / **2,363**; 63 |
| 60 firms at six homes | 905 / 1,567; 93 | 845 / 1,291; 70 |
| a thirteenth of the validators hang in turn | 898 / 1,548; 81 | 858 / 1,478; 63 |

**Bursts are no better,** since the first meets slow start in every lane, and fewer lanes warm up at once. In the first story, a batch takes 75 ms from being signed to its last offer at the median. The rest is agreement, which no choice of lanes changes.

## What each change gains by itself

| change | case | without | with |
| --- | --- | --- | --- |
| stated speeds in place of measured times | the model's drop: p99 and lanes | 2,375; 86 | 1,595; 67 |
| comparisons that become rare | the same: lanes | 67 | 59 |
| a lane's pace counts in its cost | 60 firms at six homes: p99 and the share of repeats | 1,548; 0.0059 | 1,323; 0.0005 |
| a lane's stated delay counts | the step: p99 | 1,656 | 1,611 |
| a new stream begins with the others' size of batch | 2 KB: lanes | 85 | 67 |
| only two late uploads in a row shrink batches | 2 KB, an order of 2 s, and ten gateways that stand still for 0.7 s in each second: p99 | 10,000 | 5,420 |
| larger batches once half the window is taken | the same | 10,000 | 5,160 |
| a large firm surveys all validators | one account of 100,000: p99 | 2,479 | 2,145 |
| an upload is allowed its size | real processes, `large-firm-20` cut to 62 s: p99 | 3,231 | 1,919 |
| a crowded lane keeps quota back, and shares it by load | real processes, `opening-bell-7`: repeats, and the large firm's p99 beside the 30 | 0.0033; 1,487 | 0.00003; 1,047 |

The last two rows are one run each of an unoptimised build on a saturated machine, and the second run had all changes above it. The growth of a batch that waits for a quota was not measured by itself.

- **An upload of 1.3 MB was never prompt,** since it was allowed 100 ms whatever its size. So it overtook nothing, and the gateway took two collapsed links for its own. It stopped sending, and hedged 1.4 s late.
- **One late upload set the size of all later batches,** from its own bytes. A small one that met a stall so took the limit from 4 MB to 40 KB, and 32 such batches do not fill a slow save.
  We take that for the reason why, on 128 machines, the firms furthest behind were middling ones whose machines had lost 29 to 51% of their processors. The model shows the same, but no trace of those gateways does.

## Wrong guesses

- **A firm should be held to its lanes by habit.** A cost of up to 160 ms for lanes that it had used little made no story better than 30 ms did. A steady prediction is enough, and a flat 40 ms is left.
- **When all lanes in use are late, others should count as late too.** It saved 3 of 88 lanes in stalls and no time, and was taken out again.
- **A window of 64 batches.** It changed the p99 by under 7% in every story with steady gateways. The account's room of 128 MB is 32 full batches anyway, which carry 100,000 payments a second while saves take under 3.4 s. So the window and the quotas stay.
- **Small first batches for near lanes** made bursts worse, at 2,588 against 2,275 ms.
- **Twice the slack before a lane is late** saved ten lanes, but a carrier that kept proofs back then cost more than its bound.
- **Keeping a fifth of a shared lane's quota back** cost bursts 360 ms at 128 validators, where two firms already fill a quota. It now grows with the number of clients.
- **A hedge should prefer a lane with recent certificates,** since one went to a second collapsed link and cost 0.7 s more. But a liar can claim those, and then drew the hedges.
- **A trial with a duplicate** was not built. Each would be a repeat in the log, and a stated speed keeps thin lanes from being tried at all.

## On one machine

These are one run each, with only the first five changes, on a host that took 2 to 14% of the processors. `good-day-32` passed with 471 / 623 ms, and each firm kept to one lane.
`drop-32` missed with a p99 of 2,031 ms in the drop, `large-firm-20` with 3,567, and `one-account-24` with 1,623 and 1,727.
The three other scenarios of `scenarios/tails` ran at once on those robbed processors, and **all missed by far,** with p99s of 3 to 11 s. Only the bell was run again by itself.

## On 128 machines

This is one run each with 15% of the processors stolen, with only the first five changes, and with other changes to agreement. `firms-128` had 839 / 1,335 ms, and the drop a p99 of 2,303 and a longest wait of 5.3 s, over 50 to 68 lanes.
`iso-128` saved its whole load, but with a p99 of 21 s: a batch took 1.5 to 2.3 s from its first offer to its slot at the median, over about 105 lanes. **All three still miss their bounds.**

## A standby

With saves of 0.5 s and a home that hangs, the model of `crates/chain/tests` has a standby write after 0.6 s. If it then dies, the former writer is back after 1.8 s. Each payment takes one save more.
That wait is two saves and a takeover, so it passes 2 s where saves take over about 0.55 s.

Four real validators on loopback gave these times in 20 runs, with the payment included, while 200 threads competed for 32 cores. The standby had paid after 0.2 to 1.9 s.
The former writer had paid again after 1.3 to 3.5 s, and **after over 2 s in 9 of the runs.** A quiet machine was not tried.

## Not done

- Two carriers that overstate their rates get most of a large firm's batches, and cost it 3.5 s when both then withhold. Believing no carrier beyond the best third ends that, but cost one account of 100,000 a second 150 ms, and three other tests their bounds.
- A link that nothing has tested says 200 Mbps, so the first batch that finds it thinner is still late.
- A firm whose own link falls still waits 3 to 5 s, while its home disperses what it has sealed over that link.
- A validator's downloads still do not yield to its own firm's gateway.
