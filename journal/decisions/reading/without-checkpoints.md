# Reads and receipts without checkpoints

*This page describes commit babd862, which was never released.*

**A client judges a liar's batch for itself, in a read and in a receipt, and any node rebuilds one batch to give a receipt. A checkpoint is now only for those who ask for one.**

## The problem

A checkpoint takes f + 1 validators that have downloaded the log, and on the customer's links [there are never so many](mirrors.md). We went through every rule that
uses one, and asked who waits for it.

| who waited | when | now |
| --- | --- | --- |
| a verified read (O7) | at an unclean batch whose chunks the server had dropped, or never had | Whoever judges such a batch keeps its chunks. The body with a checkpoint is deleted from the formats and from both clients. |
| the receipt of a position (P9) | if a liar's batch was valid and had no page proofs | It is a whole-batch receipt. |
| the receipt of any position (S8) | if no validator had downloaded that slot, and there was no mirror | Any node rebuilds that one batch (P10). |
| a gRPC stream that named no kind of receipt (P8) | always | It gets page receipts. |
| `tidelog submit --lines --receipt` | always, since it chose compact receipts to keep its file small | It gets page receipts, unless it is given `--compact`. |
| a read by topic, and the proof of "never" (E4, E7) | unless the reader names [signers](signers.md) | As before. It is told what it waits for. |
| a whole-log reader that looks far back by topic | the same | As before: it gives up, and reads the whole slots. |
| whoever asks for a compact receipt (C1 to C3, C5) | always | As before, and the documents say so. |

We had not expected the fourth and fifth rows. With nobody downloading, both would have waited for ever for a transaction that was long saved.

The first two rows were a liar's to trigger. It can copy somebody's payment into a batch with a false `prints`, and get that ordered first. The payment then counts there, and its payee had no receipt.

## A receipt where there are no pages

| option | |
| --- | --- |
| Call such a batch invalid. | For false `prints`, every reader would have to fingerprint every clean batch. For garbage chunks it would make page receipts false, which is why batches are mended. |
| A path under the signers' attestations. | It is small, but convinces only those who trust the same signers. A receipt must convince anybody with the cluster file. |
| **Order acks with the batch, or with k chunks of it.** | It is the proof that a read already uses, so a verifier needs one more comparison and no new argument. |

The price is size, and that the holder sees the whole batch. In the published vectors, a mended batch of 801 bytes has a receipt of 3 KB of JSON at n = 4, and 55 KB at n = 128, which is mostly the paths
of 44 chunks. The compact ones have 1 and 8 KB. The largest batch makes 11 MB. Only a liar's batch needs this kind, and a compact receipt is still there for the asking if enough validators download.

### Built again, beside signed batches

The rest of this page describes a first build, which was never released. Today's keeps the body with a checkpoint for the logs of earlier releases, and that changed three things.

- **A receipt's body has a type of its own.** Judging a read's body leaves the acks of a checkpoint to the caller. With that type, a receipt could have carried an unsigned checkpoint, and proven any bytes. A published vector tries it.
- **The compact receipt comes first.** It is small, and earlier releases verify it. We first gave it only if the node already held a checkpoint. The test of that never got one, since a node
  collects checkpoints only while a client waits (C3). So the node now asks, and waits one second. That number was not tuned, and where nobody downloads, each such receipt pays it.
- **A gateway counts the batch, and not the transaction,** when it asks whether a receipt needs room, and fetches four of these at once. Otherwise every key of a thief's batch could have drawn 8 MB at the same time.

## Rebuilding on demand

Retrieval could already fetch an old slot out of turn, for a reader of a thinned log. A receipt uses the same for one slot, which may lie beyond what is retrieved. That also
replaced a special case, in which a validator that was over 10 s behind refused at once.

A request of 20 bytes can now make a validator on a thin link download 8 MB. So each client has one batch rebuilt at a time, at 1 MB/s. It is charged before the download starts, since a client
that hangs up would otherwise pay nothing. Requests for a batch that is already there are free, so a payee with a hundred payments in one batch pays once. Neither number was tuned.

With four validators on loopback, on a busy machine, the first receipt in a mended batch of 8 MB took 0.2 s at a mirror and 0.8 s at a validator that only votes. The next ones, each in
another batch of that size, took 6.7 to 7.8 s, which is the rate. That is one run. So a payee that wants the receipts of very many batches should ask a mirror.

## What went, and what stays

Once every unclean batch keeps its chunks, nothing needs a validator's word on a verdict (R6), the recoding of a mended batch, or the release of chunks (C4). A reader could not have used any
of them without a checkpoint, so they went together with the way in which disks were restored.

Checkpoints stay for two things. A compact receipt is the only one that shows no other transaction. And a checkpoint is the only proof that a topic is complete which trusts nobody. We did not make
"never" fall back on a read of the whole slots, as a look back does: at the customer's rate a payment's validity spans about 5 GB, and the payer is often on a thin link.
