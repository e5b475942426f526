# One application's retries filled the audit log's disk, and stopped the others

**Found by** reading, when [refusals were limited](refusals-filled-the-audit-disk.md).

**Cause.** Each attempt has two lines, and nothing bounded an application's attempts.

**Fix.** Where applications have credentials of their own, one's lines in the present file may take only eight times the room that they leave. It then gets 503, and a ninth of the room is left for the others. Lines that are admitted and not yet written count too, or 64 streams could pass the limit together.

| option | why not |
| --- | --- |
| Give retries only so many lines a minute, like refusals. | That was the plan, and the expected failure asserted it. But the line `received` comes before the look-up that tells a retry, and an answer without its line breaks the log's second promise. |
| Remember which keys have their lines. | A loop over one more key than that memory holds defeats it, and so do conflicts. |
| Slow retries down. | An application may honestly send a day's file again. |
| Any rule about retries alone. | New payments fill the disk just as fast. |

**Cost.** A lock for each group of payments, and one `statvfs` for each write. One application can use eight ninths of the disk and no more. Each rotation and each restart gives a loop that is still running eight ninths of what is left, so an operator must still stop it. `GatewayRefuses` fires meanwhile.

**Tests.** `an_application_that_retries_without_end_does_not_stop_the_others`, which replaces the expected failure, and those in `audit/room.rs`.
