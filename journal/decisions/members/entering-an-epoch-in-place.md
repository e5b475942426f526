# Entering an epoch in place

**A validator takes its running orderer into the next epoch, in one step, and pulls a missed proof from one peer at a time. With 16 simulated validators on four continents, the slowest receipt at a handover takes 1.3 s, against 0.66 s without one.**

## The problem

A leaked key could never be replaced, and an expelled member went on voting. [The formats](the-bytes-of-a-charter.md) and [the mesh](../network/a-mesh-that-can-change.md) were ready. The aim for the change itself was that no receipt is missing for over 2.5 s.
The design estimated a pause of 3 s.

## Departures from the design

| question | the design | built | why |
| --- | --- | --- | --- |
| How does a validator enter? | It drops its orderer and starts another from the disk, as after a failed write. | Each part of the orderer has an `enter`, and one poll calls them all. | A new orderer forgets barriers, streams and the receipts that still lack acks. The port would have had to refuse or ask again for each, in code that the simulator does not run. The restart was not built, so its pause was not measured. |
| Does the check for an old disk (K2) run again? | Yes. | No. | The process has not stopped. To that check, a peer in an earlier epoch is like one whose messages were lost, and it allows for those. |
| How does a peer that lags get the proof? | Whoever gets a message of an old epoch sends it. | Validators name their epoch, and the peer asks one of them every 0.2 s. | At the switch, everybody gets old messages from everybody. By the design's 50 KB a proof, each of 128 validators would send 6 MB just then. |
| How does a validator that did not vote get the charter? | It fetches it by its hash. | It does not, and asks for the proof. | Signing takes only the hash, and one sound voter always has the bytes (Lemma 32). That saves a request, an answer and a timer. |
| What becomes of a signed batch that the first block voids? | It is dropped, and its gateway sends it again. | Its carrier seals it again from memory. | See below. |
| Who keeps a retired key from coming back? | The operators. | The voters too. | Every voter has all earlier charters, so all give the same answer. A handover proof needs no such check, and clients need no history for it. |

## The pause

The simulator has round trips of up to 328 ms between four regions. It charges nothing for processors or bytes, and a client is 5 ms from every validator. Each of 16 validators gets ten transactions a second, and each of four gateways fifty payments.
The charter gives five seats new keys. With liars, those five withhold their signatures, claim later epochs and propose beyond the last block. Each cell has three seeds, in seconds.

| | slowest transaction | slowest payment | longest time with no receipt at all |
| --- | --- | --- | --- |
| no handover | 0.56 | 0.64 to 0.66 | 0.06 to 0.08 |
| signed batches are dropped, first run | 1.28, 1.30, 1.28 | 1.82, 1.82, 1.82 | 0.46 to 0.54 |
| the same with liars | 1.72, 1.68, 1.80 | **2.68**, 1.98, 1.96 | 0.64 to 0.82 |
| dropped, second run | 1.28, 1.26, 1.28 | 1.30, 1.30, 1.82 | 0.46 to 0.48 |
| the same with liars | 1.82, 1.72, 1.84 | 1.88, 1.98, 1.92 | 0.60 to 0.84 |
| sealed again | 1.28, 1.26, 1.28 | 1.30, 1.30, 1.30 | 0.48 to 0.54 |
| the same with liars | 1.80, 1.78, 1.94 | 1.88, 1.98, 1.94 | 0.60 to 0.84 |
| **all void batches are sealed again at once** | 1.32, 1.26, 1.28 | 1.30, 1.30, 1.30 | 0.46 to 0.54 |
| the same with liars | 1.66, 1.78, 1.82 | 2.00, 1.98, 1.90 | 0.60 to 0.84 |

The first comparison seemed to show a steady gain of half a second. But the later runs also had validators that only vote, and a newer gateway. The second run has those too, and shows that dropping costs the half second only sometimes: in four of six runs without liars.
The likely cause is a batch that is on its way when the drop is announced, takes the first place in the new generation and turns out stale. A real gateway is further away than 5 ms, and would also have to upload everything again.

At 16 validators it hardly mattered that each void batch of plain transactions waited for a turn of its lane. At 128, with one seed and no liars, a turn is 1.28 s (D4), and all that queued behind it was late or refused:

| 128 validators | slowest transaction | slowest payment | longest time with no receipt at all | refusals |
| --- | --- | --- | --- | --- |
| no handover | 1.82 | 1.18 | 0.42 | 0 |
| the charter and void plain batches take turns | 3.20 | 1.78 | 0.86 | 75 |
| **they are sealed at once** | 2.60 | 1.40 | 0.56 | 0 |

So payments met the aim, and tiny plain transactions at 128 missed it by 0.1 s. Since busy lanes get more turns, the same story takes 1.38 s for transactions and 1.12 s for payments, against 0.96 s and 0.84 s without a handover.

Two guesses gained nothing:

- **Leaders that propose at once when the epoch is ending** gave the very same times under load, and were taken out.
- **Keeping the measured round trips and batch sizes** made no difference without liars. With liars, forgetting them was even 0.10 to 0.16 s better for transactions. They are kept, because the simulator has no bandwidth, and so cannot show what relearning a batch limit costs.

## Traps that the design had not listed

All were found by reading, and each now has a test.

- A thief's stamp with the highest counter raises the victim's own counter too, which then overflows. Dropping the stamp at the peers is not enough. So a stamp raises a counter only to a ceiling that rises with the epoch.
- A signed batch can wait in a carrier's queue while the charter strikes off its key. It would get no votes, and block that lane for good.
- The proof names the table of accounts only by its hash, and a block without a table has no hash at all. An empty table with other names would have given one validator another first block.
- A validator that is halfway through asking for its horizon must ask anew, or answers of two epochs add up to q.
- A charter may narrow the window. An old stamp was judged by the present W against a block that had been counted with the earlier one.
- A checkpoint ack does not name its epoch. One from a peer that had not entered yet looked false, and that peer was never asked again.
- A leaver can be the only one with the proof, so a validator without a key must still serve proofs.

## Checking it

Seeds 0 to 1,999 ran before void batches were sealed again at once, and seeds 2,000 to 3,999 after. All passed, with 19,643 handovers and 1,816 newcomers. That they found nothing says little by itself,
so 34 rules and choices were taken out one at a time. The tests noticed 27. One more failed a story only through a race in that story, and one is the policy above. Four got a test afterwards.
The last has none: entering looks for lost chunks before it drops the lane votes, which matters only if the same start has also lost a recent block.

A first test of leaked coin shares stalled for ever, and the test was wrong. Its scheduler *lost* the winner's certificate as soon as one honest share was out, which is before f + 1 shares make the others release theirs. An adversary can only delay a message, and with that it passes.

## What is not known

- The simulator lets a machine prove whichever of its keys a peer expects. A real validator whose key changes while it is down would dial with a former key, and must get the proof in another way.
- Checking a charter takes a pairing for each seat, on the ordering thread. It is done when the charter is first offered, and again only by those that ask for the proof. Its time was not measured.
- Each busy lane seals an empty batch, an opening and its void batches within a second. That costs nothing in the simulator, and some hundreds of certificates at 128 real validators.
- A new key owes a share of every slot, also of those that its seat never voted for. How long that takes for a long log was not measured.
