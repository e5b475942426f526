# Two writes of the witness

**Only votes wait for the witness, and a validator's own vote waits like anybody's. Offers, first proposals and certificates wait for nothing, and acks only for the disk.** That is rule K7.

## The problem

Everything that waited for the disk also waited for the witness, and one thread did both. By the code, a payment waited for 7 writes of a witness and 13 syncs in a row:

| who | before | now |
| --- | --- | --- |
| the gateway signs | journal | journal |
| the carrier seals | chunk, journal, witness | nothing |
| the leader votes and proposes | chunk, journal, witness | nothing |
| a voter's lock vote | journal, witness | journal, witness, and perhaps the chunk and journal that are under way |
| the leader's lock certificate | journal, witness | nothing |
| a voter's commit vote | journal, witness | journal, witness |
| the leader's commit certificate | block, journal, witness | nothing |
| the acks and the carrier's proof | block, journal, witness | block, journal |
| the gateway answers | two files at once | two files at once |

The simulator counts the new column. With 30 ms added at each end of a link, a lone payment takes 310 ms. Writes of 20 ms add 40, and syncs of 5 ms add 20, which leaves out the gateway's two.

With 32 validators in four regions, 41,000 payments a second, syncs of 2 ms and a witness of 50 ms, on a quiet machine of 32 cores, in turns:

| | median, ms | p99, ms | processor time, s |
| --- | --- | --- | --- |
| before | 1,447, 1,479, 1,559 | 1,983, 1,967, 1,903 | 1,358, 1,359, 1,308 |
| with K7 and the longer timeout | 687, 687, 683 | 851, 871, 855 | 1,439, 1,438, 1,366 |
| and with blocks spread over two more writes, on a later base and not in turns | 691, 687, 687 | 855, 839, 843 | 1,487, 1,476, 1,449 |

The aim was a median of 680, and it is missed by 7 ms. We guessed that blocks bunch up when the window of instances is full, but spreading them gained nothing, and was taken out again. We have not traced the rest.
The processors have 6% more to do. Our guess is that blocks and syncs come more often now that they do not wait for the witness.

## What each change gains

These follow from the table above, and were not timed one by one. A write costs a busy validator one and a half times its length, since another is usually under way.

| change | writes | syncs |
| --- | --- | --- |
| offers of payers' batches leave at once | 1 | 2 |
| the first proposal leaves at once | 1 | 2 |
| certificates leave at once | 2 | 3 |
| acks wait only for the disk | 1 | 0 |
| the witness has its own thread | makes the last row possible | no sync waits behind a write |
| the view timeout allows for the witness | keeps early tips on, without which there is a third | 0 |

## The options

| option | verdict |
| --- | --- |
| Let those four wait for the disk, and not for the witness. | It was the first design, and leaves 13 syncs. But a disk that is put back to the witness's stamp has forgotten them just as a crash before the sync would. What is safe against one is safe against the other, so the sync bought nothing. |
| The same for acks. | It would save two syncs, and the proof allows it. We kept them, so that a receipt still means that f + 1 disks have the block. |
| Sync chunks, blocks and the journal side by side. | Not needed any more, and recovery would have to bear a journal that is ahead of its files. |
| Let the own vote into a certificate at once, and hold back what rests on it. | It needs no answer from the witness to the orderer. But the block would be on the leader's disk, which serves acks after a restart, while one of its q votes could still be forgotten. |
| Let all offers leave at once. | A leaver's piece could be ordered twice, and a retry would miss its batch. Only payers' batches count once by themselves, and they are the main job. |
| Open a new generation at every start. | It would void accepted batches and fence the validator each time. Only a generation that has carried a payer's batch needs it. The first such batch waits for that record, which costs one write once. |
| Let later leaders propose at once too. | They would forget having entered their view. A view change costs far more than a write. |
| Send acks with no stamp. | Most peers get stamps only with acks, and they are the last defence when a witness is put back with its disk. An ack now follows the newest covered stamp. |

## What we had overlooked

- A leader counts a lane as prompt if its certificates take under a third of the view timeout, and that knew only round trips. By arithmetic, a witness of 50 ms pushes far lanes over it. The timeout now includes the validator's own measure of a write.
- In the simulator, a slow witness let votes arrive after a roll-back that nothing could notice, and the owner took them for false ones. That needs a cluster without witnesses, in which such an owner counts as a liar anyway.
- A step that began a recovery made no stamp, and its votes left all the same. They are dropped now.
- A process that is resumed with its memory can now offer a second header before its first write fails. Its votes still count nowhere. We found no cure that does not make the first payment after each pause wait for the witness.

## Buckets

A put whose answer was lost halted the validator, since the library repeated it and was refused for its own effect. A put that hung stopped it for 30 s, and a 429 counted as a failure.
Now every failed put is one of unknown outcome, and a read settles it. The obvious form of that is wrong: a process that is resumed from a snapshot makes the same stamps for other votes, and would take the original's note for its own. So each note has a nonce.

A limit of one write a second cannot be hidden, since each put must name the note before it. Spreading notes over several objects would need a condition across them, which no bucket has. So the validator waits, and names the remedy.
The client deletes nothing, so it cannot prune versions either. The witness may have a bucket of its own instead.
