# An old disk logged its accepted transactions a second time

## Who found it
An independent test of the operator's tools, run by a model.

## How it showed
A snapshot of a validator had three accepted transactions. A handover, or a restart beside a paying gateway, voided their batches, so they were sealed again and saved. The snapshot was then put back.
The witness exposed it, the validator recovered, and it logged all three again. A leaver handed them on again.

## Cause
The owner searched the missed blocks for its batch's *header*. It found that void, and sealed the bytes once more, as its lost history had already done.

## Fix
After a recovery, the owner calls no accepted batch void until its new generation has fenced off all that it may have forgotten (K5). It searches every block up to then, and takes a batch for ordered if its own lane has that root in a later generation.
A leaver gets no blocks, so it gives its batches up once its disk is exposed, which G6 allows.

| option | verdict |
| --- | --- |
| Give the batches up at every recovery. | A newest disk recovers too if its witness is lost, and G6 holds for that. |
| Give them up when the disk is exposed. | The port may just have told a client's retry that they are accepted. That is right only for a leaver, which refuses every retry. |

## What it cost
After a recovery, a batch that really is void waits for the fence, which is a few blocks later.

## What remains
The copy was still missed [after a change in the number of seats](a-recoded-copy-was-missed.md), and by [a leaver that handed on before its witness had answered](a-leaver-handed-on-before-its-witness-answered.md). Both are mended.
One that restarts after that answer [is mended](an-exposed-leaver-forgot-that-at-a-restart.md).
By reading, the copy is also missed by a disk that nothing exposes until it has sealed again.

## Test
`an_old_disk_does_not_log_again_what_its_lost_history_has_sealed_anew`.
