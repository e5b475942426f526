# Choosing a carrier for each batch, and hedging a late one

*A part of this design is superseded. See [A predicted finish for each batch](a-predicted-finish.md).*

## The problem

A gateway had one carrier at a time, since a batch that was ordered before its predecessor was stale. So one account could bring no more than one lane carries:
of 70,000 payments a second, 44,500 were saved, with a p99 of 35 s. Each move to another carrier began on cold connections, sent all unanswered batches again, and often caused the next move.
Five loops decided on moves: silence, races, probes, notices and brief stays. All but the first two went by the rates that validators advised, which were estimates, and could be lies.

Blocks now park an early batch (X21). That makes a move free, so the gateway can decide for each batch.

## The choice

Rules X22 and X23 have it. Three ideas carry it.

**A carrier's cost is a time, and no rate is estimated.** The main term is the time that the carrier has just taken to disperse a batch, multiplied by the batches that it is working on.
That is nothing for a small firm, which so stays at home. It spreads a large firm evenly over the near lanes.

**A sending is late if a later one has got further in another lane.** TCP's RACK judges packets so. A stall of the order overtakes nothing, so it brings only the few hedges of the oldest batch's timer.
Carriers now report a batch's certificate for this. It comes half a save before the proof, depends on the lane alone, and shows slow start and collapsed links, which *dispersed* hides.

**The oldest batch has a timer, whose second hedge goes to a random seat.** So no set of liars stops an account.

## What we left out of the starting design

| the design had | we have | why |
| --- | --- | --- |
| a barrier at a random seat after every 32 batches, as a baseline | one real batch for another near carrier every 3 s, while saves take over 0.7 s | It is overtaking again, costs the log nothing, and needs no new call. |
| a hedge after the usual time and 150 or 300 ms | overtaking, silence, and a timer of 1.5 s | The design's model hedged 3% of the batches. Our scenarios allow 0.1% without a fault, even in slow start. |
| twelve open streams | those in use, four near ones and two far ones | A small firm has seven. The far ones survive a lost region. |

## Wrong guesses, in the model of `crates/chain/tests`

- **A liar that claims to disperse at once drew every batch of a large firm,** and cost it 4.3 s. No carrier is now believed to be quicker than the median, and lateness counts three times.
- **A hedge went to the next near liar.** With 13 of them a payment waited 98 s. Hedges now prefer lanes in which batches have just counted, the timer draws a random seat, and three withheld batches make the gateway wary of all strangers. The longest wait is under 8 s.
- **A hedge that is answered from the log overtook everything.** It was sent late and is *parked* at once. Overtaking now goes by the batch's first sending, unless a proof names the lane.
- **A first batch of 256 KB for each stream drowned a link of 2 Mbps,** with seven uploads at once that overtook each other. The first now has 64 KB and grows fourfold, at most four streams upload, and a slow upload overtakes no other upload.
- **A small batch was lost with each break of a large one behind it,** for ever, at a proxy that limits streams. A batch whose streams keep breaking now waits until its predecessors are dispersed.

## What the lab showed

Each figure is one run with kernel links, in ms. The large firm brings 70,000 a second among 20 validators, whose links have 250 Mbps, while its carriers hang, thin out and die.
The opening bell has two steps in load, and then 30 gateways at one validator. Each row has all changes above it, and those of the lanes. Only the first row is in the clear. The changes within a row were not measured one by one.

| policy | the large firm: p50 of the run, p99, longest wait | its share of repeats | the bell: the longest wait after the step, and the large firm's p99 beside the 30 | its share of repeats |
| --- | --- | --- | --- | --- |
| one carrier at a time, in c7995528 | p99 35,000, and only 44,500 a second | | 3,691 to 6,153, and up to 12,159 | 0.0024 to 0.0057 |
| choosing and hedging, as first built | 907, 2,255, 2,643 | 0.0082 | 1,658, 1,247 | 0.0062 |
| penalties follow the mean delay and fade, and uploads overtake | 783, 1,783, 2,119 | 0.0016 | 1,952, 2,207 | 0.0060 |
| far lanes grow twofold, congestion shows in connecting, and queued batches are taken back | 755, 1,255, 1,425 | 0.0010 | 1,608, 1,567 | 0.0037 |
| the same and the changes for a slow order, on another machine | 767, 1,751, 2,000 | 0.0034 | | |

- **A lost packet barred a lane.** At 0.02% of loss, most batches of 1.3 MB lose one, and some are then overtaken for 0.3 s. A flat penalty that grew fourfold drove the firm to far lanes within 20 s, with no fault at all.
- **A thin validator was tried again with a real batch,** which cost a second hedge, and barred it for 40 s just when the firm needed it. The time to connect shows the same queue for nothing.
- **The median as the cost of an untried carrier** kept the bell's large firm in its two crowded lanes, whose times were all that it knew. That median now has a cap.
- **The large firm's p99 is on both sides of its bound of 1,500.** In the worse run, a thin validator was still tried again too early, and home came back from its restart with cold connections that the gateway took for warm.
  We did not try the obvious cure, which is to let a lane that has failed grow twofold like a far one.
- **The bell still misses its bound of 0.001 on repeats.** A lane that 30 gateways crowd holds a batch for 0.5 to 1.1 s, and the hedge then races it. A stream can take batches back only by closing, which it does not do while others are under way. A message that withdraws one batch would end that.

In `scenarios/gateways/one-account-24.toml`, one account brought 100,000 sealed payments a second over eight near lanes with a p99 of 1,055 ms, and another 230 Mbps of 2 KB with 819. From a cold start the longest wait was 2,638.
In `lying-carriers-16.toml`, four liars that are a firm's whole region cost it 5.3 s, before suspects were given one batch at a time.

On 128 machines, with the first version and an order that took 2 to 3 s, large firms fell up to 47 s behind, and their batches were small. We infer that small batches for cold streams filled the 32 places, and that the uneven order looked like slow lanes.
So size now counts once half of those places are taken, and a slow log allows more unevenness. In the model that took the hedges of 10 s from 14 to at most 2. The model did not fall behind before, so the gain in size is not measured.
An account can still bring no more than 32 batches of 4 MB in each save.

## A standby whose rival has died

A copy that had lost the chain yielded for 5 to 10 s, even if the winner was dead. It now stops once a poll shows that the chain has been quiet for two saves, which the model has within 2 s, payment included.
That time doubles for a rival that keeps coming back without paying, since that one is slow, and each takeover would kill its batch.
