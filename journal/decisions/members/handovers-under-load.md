# Handovers under load

**The lab's first changes of a committee found a deadlock of newcomers, and a lane that waited 2 s after a new key. Both are mended. A handover stops all receipts for under a second, but a gateway whose carrier changes can wait over 4 s.**

## How the lab changes a committee

No machine of a run may tell another what to do, and a charter must be the same bytes everywhere. So all keys follow from the seed, and every machine that needs a charter drafts it with the code of `tidelog charter draft`.
Each client has its own route to each node, so charters hold addresses that nobody dials, and `[[address]]` tables override them. The commands `enrol` and `rotate` could not be used, since their keys are random.

## Newcomers that waited for each other

In the first run of `replace-all-7`, all seven newcomers stopped for good at slot 1,403 of 6,440, and no leaver was ever released. Nothing was lost, since the leavers kept their disks.

A validator that downloads does not fetch the shares of its next 4,096 slots, because its download is about to bring them. A newcomer therefore never asked its leaver for those.
On links slower than the log, the next change came before the first newcomers were restored. Then fewer than k members had a chunk of some batch, and no download could pass it. The tests of copying from a leaver had used newcomers that only vote.

A newcomer now asks its leaver for those slots too. Retrieval still leaves them to the download, since rebuilding a share costs as much as downloading its batch. The next run passed: all seven leavers were deleted by second 174, and the longest stall was 3.2 s on a saturated machine.
So did one on kernel links, with 1.2 s. In both, the slowest log stood still for about 10 s after the load had ended. That may only be the last status of a deleted leaver, and was not looked into.

## Who waits

These are three runs of `hand-over-16` on a quiet machine of 32 cores, before the mend below. Each saved the 42,000 payments a second that were offered.

| | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| from the approval until a client has the proof, s | 1.1 | 1.1 | 1.3 |
| longest time without any receipt, s | 0.88 | 0.61 | 0.87 |
| slowest payment, s | 3.5 | 3.7 | 4.5 |
| from the approval until both leavers are deleted, s | 17 | 16 | 16 |

Only the gateways in South America had a backlog of over 1.5 s. Of their four validators one leaves, one gets new keys and one is down.

**A new key's lane waited for a timer.** The validator must make all its connections again, and offers are lost until the one for chunks is up. Every new connection brings a repeat, and so does every message that names the epoch, but a peer was allowed only four in a row.
The fifth was often the one that mattered. With eight, the lane's first certificate came 1.3 to 1.4 s after the handover in three runs at a tenth of the load, against 2.2 to 2.3 s. The simulator could not show this, since it keeps a validator's connections through a change of its key.

**A gateway can take the pause for a slow carrier.** It moves from its leaver at once, but the handover then delays its batches beyond the 1.5 s after which it tries a rival. In one trace on a saturated machine the rival won, the gateway took its chain over, and it signed little meanwhile.
Its slowest payment took 5.6 s.

## Giving notice

Traces of the gateways showed four causes.

1. A validator with a new key gave no warning, and its gateways waited while it made its connections again.
2. A leaver's gateway moved to the nearest validator, which could be that one. It then sent up to eight batches again that were being ordered anyway.
3. About 1.5 s after the move, it took the pause for an overloaded carrier, and moved to another continent.
4. By the code, each lane forgot its peers' delays at the handover, and counted on the changed seats for its first quorums.

A validator whose seat or key changes now advises a rate of 0. To refuse batches instead would strand a gateway that only its home admits. The gateway waits for what is sealed, moves once, and stays for 4 s. Lanes try the changed seats only beside a quorum of others.

These are the longest waits of a payment, in seconds. The simulator had eight validators, six seeds, and a cut of 1.2 s for a new key. The lab had a 26 s version of `hand-over-16` without mirrors, with 12,000 of 35,000 payments a second at the two leavers.
Its cells give the leavers' gateways, that of the new key, and the others. The machine was shared, and the last of the three shows how busy it was.

| | simulator: leaver | new key | lab, each run |
| --- | --- | --- | --- |
| before | 1.3 to 2.0 | 2.6 to 2.9 | 4.7, 2.9, 1.8; 6.7, 4.9, 4.3; 2.8, 2.4, 1.5; 3.9, 3.3, 2.5; 3.9, 2.9, 1.8 |
| notice, and a move at once | 1.1 to 1.5 | 1.1 to 1.3 | 5.3, 4.7, 2.2; 3.9, 3.6, 1.9 |
| and waiting for what is sealed | 1.0 to 1.5 | 1.3 to 1.4 | 5.9, 4.5, 4.1; 3.0, 3.0, 2.0 |
| and the mends of causes 3 and 4, which were not measured apart | | | 2.6, 2.6, 1.7; 2.7, 2.7, 1.5; 2.8, 2.6, 1.5; 4.3, 4.3, 2.6 |

Waiting for what is sealed gains nothing in the simulator, whose gateways upload in no time. A good run of the old code is as quick as the new, and one new run was slower than three old ones. The leavers' median fell from 3.9 to 2.7 s, but the runs are few, and the last row had a later base.
The whole `hand-over-16` then had a slowest payment of 2.7 s and a longest stall of 0.82 s. Nothing was run with 128 validators.

What remains is about 0.5 s from the notice to the last block, and 2 s from there to the first proof in a South American lane. Why that takes three times a usual save was not traced.

The simulator's story of a handover took three minutes with 128 validators, and so was never run. With 64 it took two minutes on a busy machine, and the longest wait was 1.56 s. It now has 31, of which ten get new keys.
