# A reused key got the outcome of its first use

**Found by** an independent test of backups and failovers, run by a model, on real processes of 0.4.0.

## How it showed

A key was cancelled, forgotten after its retention, and then paid. A second later its retry got 410 at
a standby, at a restored backup, and at an empty folder that read back far enough. That invites a
second payment. After a first use with other data it got 422, and with the same data the old position.

## Cause

Gateways forget keys only for room, and so at different times. A folder that had both records took the
second for a thief's repeat, and answered with the first.

## Fix

No honest gateway repeats a key before its retention has passed in beats, and both blocks have their
beats. So the second record holds from then on, and the first holds before. A thief gains nothing, since
he can already make gateways forget a key by then. Before protocol 5 there are no beats, and the second
record holds unless the log's minutes put it within an hour, the least that those releases kept.

| where to decide | verdict |
| --- | --- |
| when a batch is read, by leaving the loser out | Each key of another's batch would need a look-up, and stored folders would stay wrong. |
| by a beat in each entry of the index | Every index would be made again at the upgrade. |
| **when a key is looked up and has two records** | Chosen. It reads the two links' beats, and remembers them. A new key costs nothing more. |

## What is left

A gateway that had not read the second use still answered with the first, [until a later fix](a-stale-gateway-answered-a-reused-key.md).
If 0.4.0 has put both uses into one closed segment, its index has only the first, until
that is forgotten or `keys/` is deleted.

## Tests

`crates/gateway/tests/folder/repeats.rs` puts the two uses into one segment, two runs and one merged run,
on either side of the retention.
