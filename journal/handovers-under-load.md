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
Its slowest payment took 5.6 s. That is not mended.
