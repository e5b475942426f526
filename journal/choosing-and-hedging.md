# Choosing a carrier for each batch, and hedging a late one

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

- **A liar that claims to disperse at once drew every batch of a large firm,** and cost it 4.3 s. No carrier is now believed to be over twice as quick as the median, and lateness counts three times.
- **A hedge went to the next near liar.** With 13 of them a payment waited 98 s. Hedges now prefer lanes in which batches have just counted, the timer draws a random seat, and three failures make the gateway wary of all strangers. The longest wait is under 8 s.
- **A hedge that is answered from the log overtook everything.** It was sent late and is *parked* at once. Overtaking now goes by the batch's first sending, unless a proof names the lane.
- **A first batch of 256 KB for each stream drowned a link of 2 Mbps,** with seven uploads at once that overtook each other. The first now has 64 KB and grows fourfold, at most four streams upload, and a slow upload overtakes no other upload.
- **A small batch was lost with each break of a large one behind it,** for ever, at a proxy that limits streams. A batch whose streams keep breaking now waits until its predecessors are dispersed.
