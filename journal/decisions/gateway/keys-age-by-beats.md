# Keys age by beats, and the charter says for how long

## The problem

At c7995528 a key's age was running time alone: what writers had signed as `elapsed`, and the folder's own monotonic clock. The retention was a promise in the bits of a term's counter.
A thief could sign both, and a clock could leap. Each variant had got its own patch: doubts about earlier signing keys, lowerings that a spare took back, keys with no stated retention, and two flags.
Four double payments were still listed, and a fifth was reproduced on real processes: after a leap of its clock by two days, the writer's own folder forgot a key that was seconds old, and it counted at slots 12 and 144.

The same rules also refused too much. A folder that had missed more than it could hold stopped for a day, and a restart between two daily runs made an empty folder too small.

## Options

| a key's age is | what goes wrong |
| --- | --- |
| running time, with each step capped at 20 s | A thief still forges `elapsed`, and a clock that races in small steps is believed. |
| the log's time | Wrong clocks move it, and an outage of a week makes every key old at once. |
| beats alone | A gateway that was off for a weekend would forget on Monday what its application has yet to retry. |
| **both beats and running time** | Nothing that we know of. Each is a lower bound of its own kind, so the thief's word can be believed: at worst it leaves the beats to decide. |

With the retention in the charter, and a key bound to the least that any charter has stated since it counted, a history that was long enough once stays so. That removed the refill after a raise, and everything that a takeover had to announce.

## Smaller decisions

- **The proven beat is never stored.** My first plan kept it in the label. But a gateway that restarts with an old cluster file might then apply an old charter's shorter retention to later keys.
  Whoever has verified a block since its start knows all earlier charters. The label only notes that what precedes the history has expired, so a start still needs no validator.
- **The cap of 20 s is in the machine, and applies only to ages.** In the driver's clock it would also have slowed `--deadline`: after a pause of an hour, a payment with a deadline of a minute would have been signed and not cancelled.
- **Later batches age earlier ones.** That had been built once and undone, because one leap of the writer's clock then paid a key twice. Beats make it safe, and a folder that has missed more than it holds now reads on at once.
- **An idle writer signs empty batches.** To carry the quiet time across restarts and takeovers mends the reported case. But if the disk is lost at the end of the quiet day, no folder has that time, and the day looks like one on which no gateway ran.
  At most 17 empty batches after the last payment tell the two apart. An empty batch is signed only when all earlier ones are answered, so the 32 batches that otherwise do not count do count behind it.
- **An empty folder doubles its stride.** A list has no beats, so each candidate for the beginning costs an order proof. Under a thief's times every batch looks old enough, and single steps would take two round trips for each.
- **A refusing gateway asks for the beat.** One that is full gets no order proofs, and would otherwise never learn that its keys have expired.
- **`--keep-hours` only checks.** To let it lengthen the retention at one folder would promise what a standby or an empty folder does not keep. To ignore it would let a charter shorten the retention unnoticed.
- **No outbox that is imported now is whole,** since its backup looks the same. So none pays its pending keys unasked, and that code is gone.
- **`--forget-earlier-keys` is remembered by the folder.** It had been a bit in the counter, and was documented as needed once. A second, empty folder now needs it too.

## What was measured

All on four validators as processes on one busy machine.

| case | c7995528 | now |
| --- | --- | --- |
| The writer's clocks leap from two days late to the true time, and 12 MB more are paid into 8 MB. | The key counts twice. | It counts once. |
| Two runs of 120,000 keys each take 60% of the folder, with 80 s between them and a retention of 60 s. The writer is restarted, fails over, or loses its disk between them. Then an empty folder starts. | not run in this form | It pays after 2 s in all three cases. |
| A folder of c7995528 that has forgotten keys is cut over. | | With a retention that it has run for, it pays at once and reads no batch. With a longer one, it answers its keys and says 503 of others. |

Tests can no longer skip a day by a leap: the date that leaps with it gets 503, and the log does not beat. They use a short retention, for which a key needs two beats, or about 21 s.

Ten rules were each taken out once. Eight failed a test at once. The quiet time across a restart did not, because the writer's empty batch told it too, and neither did the ageing by later batches, because the test's folder had no closed segment of its own.
Both tests now have that case.

## What remains

- A batch from before protocol 5 has no beat, so for one retention after the cut-over an empty folder must hold the whole chain. [A later review](../../reviews/attacking-keys-and-deadlines.md) took the gateway's own clock out of such a batch's age, and let `--keep-hours` do more than check.
- A thief or a racing clock can take away what running time adds to the retention, though never the retention itself.
