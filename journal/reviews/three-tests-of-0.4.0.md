# Three independent tests of 0.4.0

Three tests, each run by a model that had not written the code, spent up to an hour on the unchanged programs of fb3491b7. They had the brief, the promises and the known bugs. Each find repeated, and passed with its trigger left out.

## What they found

| part | find | outcome |
| --- | --- | --- |
| core | A crash of all validators at the first handover stopped the cluster for good. | [Mended](../bugs/members/crash-at-the-first-handover.md) |
| core | A short outage of the witness ended the doubt about a clock. | [Mended](../bugs/time/a-failed-write-ended-a-doubt.md) |
| clients | A late cancellation and a restart dropped the rest of a pending list. | [Mended](../bugs/gateway/cancellations-killed-the-gateway.md) |
| clients | A gateway of c7995528 ignored a deadline, and gRPC's `to`. | [Our clients ask first](../bugs/gateway/earlier-gateway-dropped-a-deadline.md). Other programs' `to` is still dropped. These were two finds. |
| clients | Python returned half a statement behind nginx. | [Mended](../bugs/clients/python-statement-too-long-or-cut-off.md) |
| clients | A charter cancelled a pending payment unasked. | [Mended where the payee can read it](../bugs/gateway/a-charter-cancelled-a-payment-unasked.md) |
| operators | A key that was used again after its retention got its first outcome. | [Mended once the gateway has read the second use](../bugs/gateway/a-reused-key-got-its-first-outcome.md) |
| operators | An old disk logged its accepted transactions again. | [Mended, but for rare cases](../bugs/recovery/an-old-disk-logged-its-batches-again.md) |
| operators | Payers that were named by numbers blocked the cut-over. | [Mended](../bugs/members/payers-named-by-numbers.md) |

## What held

- Three recorded runs under faults had 88,847 events, and the checker of the promises found no lost data and no wrong answer in them. It flagged two holes in mirrors' buckets, which look like known bugs and were not traced.
- 46 disks were replaced beside another fault, 64 handovers passed amid kills and failing syncs, and 43 leavers handed on with nothing logged twice.
- 4,200 payments went through 66 charters, and reads by period, statements and receipts agreed with the payers. 1,569 pending keys got true outcomes amid cuts, kills and cancellations.
- About 40 backups were restored under load, and old folders of gateways paid nothing twice.

## Not tried

Python's native `Client` was not run, because the library that the tests were given had the wrong build profile. Witnesses in buckets, HSMs, faults of the export's database, and lying nodes were left out too.

## Leads that nobody has followed

- `submit --lines -` pays a last line that has no line end, so a killed producer could turn "pay 1000" into "pay 1". This was seen.
- By reading, `submit --lines --json` can print `cancelled` for a moved line that was paid under another key.
- By reading, `fsck` fails on a sound folder after a crash at a handover, and a newcomer that crashes just after entering its epoch may need `--charter` again.
- By reading, a restored node that is cut off admits expelled clients, and `view-key new` skips the accounts after a missing folder.
- By reading, `approve` does not warn when the last mirror that began at slot 0 is removed.
