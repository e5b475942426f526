# Two independent tests of the changes for speed

**They found five regressions, and no lost, doubled or wrong payment.** Both were run by models that had written none of the code, on real processes. The build had all changes for speed but the last two of the gateway's policy.

## The gateway

About 830,000 payments of 100 bytes to 999 KB were recorded and judged, with lists, deadlines and cancellations. The faults were kills, pauses, hung disks and changes of the parties, also beside standbys and validators of 0.4.0. Eight kills came while 35 to 51 batches were unanswered.

- [A slow disk multiplied the pending payments in the journal.](../bugs/gateway/a-held-round-stored-pending-keys-many-times.md)
- After a slow spell, a gateway kept to one payment a batch. [The gateway's bugs](../bugs/gateway/README.md) have its page.

It did not try link delays, a cap on memory, a change of seats during packing, an HSM, or keys that expire while over 32 batches are unanswered.

## Validators, mirrors and shards

Three loaded clusters were rolled from 0.4.0, with kills and emptied disks, and two of them with handovers. Every payment read back the same at all three mirrors, and `fsck` passed at every node.

- [A mirror's bucket stopped for good](../bugs/storage/four-packs-at-a-tight-bucket.md) at a server that takes fewer than four uploads at once.
- [One fast clock held up its lane after a boot.](../bugs/time/a-guess-held-up-a-lane.md)
- [A shard that was cut off kept its turn.](../bugs/reading/cut-shard-kept-its-turn.md)

Its machine could not delay packets, so it did not try the soundings or the receive buffers at real distances, and it sent no floods. The changes to leaders got only random faults, among four to seven validators.
A fourth roll, with a slow bucket and a budget of 16 MB, read so slowly that its last comparison ran out of time. That was not compared with 0.4.0.
