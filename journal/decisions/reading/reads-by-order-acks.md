# A read is proven by order acks

**The problem.** A verified read waited for a checkpoint, and so for f + 1 validators to have downloaded the
slot. At 128 validators on the customer's links fewer than that keep up, so a fast member could hold the log and
not prove a byte of it. The same went for a current read, and for the receipt of any position.

**The choice.** A reader is sent whole batches anyway. So it codes each one again and compares the root with
the header's, and order acks say which header has the slot (O7). `two-keep-up-16` shows the difference: two of 16
validators can download the log, and one lies. One run each, with kernel links, on a machine whose cores others
kept saturated:

| | by checkpoints (73f09e5) | by order acks (030be6a) |
| --- | --- | --- |
| readable and verified, p99 | 25,471 ms | 1,391 ms |
| current reads answered | none | all |
| saved, p99, for comparison | 1,223 ms | 1,271 ms |

**How the order is shown.** None but the last of these was built.

| option | why not |
| --- | --- |
| An order proof for each slot | Acks are not stored, so each old block would cost a round trip to all peers. Their budgets allow 40 a second. |
| Store every block's acks | 43 signatures for every block, for ever. And a validator that skipped blocks would still have to ask. |
| Checkpoints for old slots, and order acks for new ones | Two ways to prove every read, and old slots need not have a checkpoint either. |
| A chain of blocks, with acks on the last | Chosen. One round trip serves up to 256 blocks. |

A chain ends where the read will end, so it holds no block that the reader would not need anyway. It lists all
header digests of each block, which is 34 bytes a slot and spares every Merkle path.

**What it costs.** These are for the client library without its C code, on the same busy machine.

| | measured | at 200 batches and 8 blocks a second |
| --- | --- | --- |
| checking a batch of 190 KB at n = 128 | 1.36 ms | 0.27 of a core |
| 43 acks | 2.5 ms | 0.02 of a core |
| bytes beside such a batch | 154 | 0.25 Mbps |
| a chain of one block with 25 slots and 43 acks | 4,004 bytes | 0.26 Mbps |

Reading 500 MB of old slots from one of 7 validators on loopback ran at 2.5 to 2.6 Gbps verified, on one thread,
and at 5.7 to 6.7 Gbps raw. Those batches were large, and the peers were no distance away.

**What got worse.** A verified read now needs f peers to answer, where the last checkpoint used to be at hand. So a
validator that is cut off or halted refuses it. Asking for old acks spends a budget that catching up needs too, so
clients together get 20 old blocks a second, and take turns. That also limits receipts of scattered old positions.

**Unclean batches.** No bytes pass the check for those, so the reader gets k chunks with both paths and decodes
them. It must try the clean reading first: a clean batch may have false `prints`, and mending alone would let a
validator pass it off as invalid. A checkpoint is still needed where the validator has no chunks: after the batch
has moved to its archive, or if it took the verdict from f + 1 peers, of which f may be liars that never sign.

**Two faults found on the way.** The port knew its own batches by root, and would have taken the order proof that a
reader had asked for, of a liar's header with the same root, for a client's receipt. That was found by reading, and it now looks
at the lane. And the outside check, given a liar with broken framing, showed that plain reads over HTTP listed empty
indices as entries.
