# Attacking the handover

**An independent review found no fork, no double vote and no discarded decision. It found a validator that stayed in the old epoch and a chunk that was deleted, which are both mended. Three more faults were [mended later](../decisions/members/what-a-leaver-owes.md).**

The review read the rules, Lemmas 29 to 32 and the orderer, and wrote a test for each suspicion that reading left standing. The 4,000 seeds of [the first build](../decisions/members/entering-an-epoch-in-place.md) had shown none of these faults.
After the two mends, seeds 4,000 to 4,499 of `--handovers` passed, with 2,552 handovers and 206 newcomers.

## Mended

### A failed commit left a validator in the old epoch

The orderer enters in memory, and pongs leave before the commit. A peer that hears anything of the new epoch stops naming that epoch. If the commit then fails, as on a full disk, the next orderer starts in the old epoch on the same connections.
Its peers dropped all that it sent, and told it nothing. Three simulated minutes after its disk worked again, it still did not vote.

| option | verdict |
| --- | --- |
| Send nothing until the commit is durable | The orderer does not know when that is. |
| Treat any message of an old epoch as a sign | Those are dropped unread before they reach the orderer (J4). |
| **Name the epoch at every start, epoch 0 too, and answer a peer that names an earlier one** | Chosen. It removes an exception, and the answer is charged to the peer's budget. |

### A thief's old generation voided a chunk of the new key

Earlier releases let a stolen key order any generation, and a handover lowers such a tip. The store dates a chunk by the newest block *before* its commit. When one commit held the last old block, the first new one and a vote on that lane,
the old block's tip seemed to have passed the new batch. Its chunk was deleted as void, though the batch was then saved.

A block now voids no batch of a later epoch that has begun. Sparing all later epochs would have been simpler, but a liar's void chunks with huge generations would then stay for good.

## Left open at the time

- **A leaver's accepted batches are lost,** though its disk is whole, which G6 does not allow. The simulator's audit excuses a validator once its disk is destroyed, which is how leavers end there.
- **A leaver that misses the handover never learns of it,** because its peers admit no former key. A minute later it still accepted a transaction. Refusing from the moment a charter is ordered would mend neither of these two:
  the first batch is older than the charter, and the second leaver never sees the charter. A mend would have the leaver fetch proofs, and hand its batches on, as a client does.
- **A header can get two slots.** A liar orders a generation of epoch 1 under an earlier release, and offers the same header in epoch 1. A voter that still has the chunk in its chunk store keeps one copy, and later archives it under the first slot only.
  It then finds no chunk for the second. Starting the lane above its old tip would mend that, but the handover proof does not hold the tips, and a thief could then end the lane for the new key too.

The two faults with old generations are tests of the store, since the simulator cannot run voters of an earlier release.

## A limit that is easy to miss

An honest leaver counts among the f, though it runs and has its disk, because nobody connects to it any more. With four validators and one of them away, a planned change of a seat left the newcomer unable to restore a saved batch.
It rightly did not call itself restored, and finished when the other came back. Had that one been a liar, the leaver's disk would have held the one missing chunk. So H5 now says to keep that disk until the newcomer is restored.

## Attacks that failed

| attack | why it fails |
| --- | --- |
| Put back a disk from just before entering, since K2 does not run again | Peers that are still in the old epoch have dropped the newer stamps, so asking them again would show nothing more. The witness shows it, and a story now has that. With no witness it is the snapshot that already counts as a liar. |
| Have a signed batch sealed again after its key was cancelled or paid elsewhere | Whether it counts depends on the chain hash alone (X4). To the chain, this is a carrier that kept a batch back. |
| Send charters, offers that name them, and true proofs to validators without a keychain, as real ones are | They drop the messages, and give that batch no vote. A story now has that. |
| Give a validator that fast-forwards an empty table with false `names`, so that it computes another first block | `is_consistent` would pass it, and this was our best guess at a fork. But a block without an `accounts_root` has no table on the wire. |
| Forge stamps with a former key, whose archive key stays | The stamps that peers keep use the signing key. Only the witness's use the archive key, so a thief must also lose its access to the witness. |
| Lose chunks and a recent block, and enter before the block is back | A story now has that. It passes even without the check on entering, because the journal's sums expose the loss, and the next poll acts on it. It fails if both checks go. We found no story that needs the first alone. |

## Left for the commands

The founding charter lists no mirrors, so its `last_node` is n − 1. The first charter may therefore give a newcomer the id of a mirror of epoch 0, against J2. Voters cannot check that, so drafting must. This is known by reading alone.
