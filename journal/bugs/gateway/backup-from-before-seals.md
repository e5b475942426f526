# A backup from before seals paid again what it had found

## How it showed
An independent review started a backup of an outbox of 77a5a8b. It raised its alert for a payment that its original had made since, and then paid the retry of that key again.

## Cause
That format has no secret, so [such a payment may be a stranger's](backups-that-raised-no-alarm.md). It was only counted, so that no stranger could stop the gateway.

A first fix, in 9fda282, kept a note of each such payment, and answered an identical retry with its receipt. That still paid twice beyond a flood that used up the room for notes, for a retry with fewer topics,
other data or a trimmed key, and while the original's payment was under way. And one damaged note held up all payments, with `/readyz` at 200.

## Fix
The notes are gone, and no retry is matched. A converted folder takes no new key until it has read its own topic to the head and for 32,768 slots more, by when all that was under way has counted or expired.
It moves an idle log that far itself. If it meets a payment that it does not know, it stays stopped. What the log cannot show, the operator can say, once: `--upgrade` that the folder is the latest,
which spares the 32,768 slots, and `--ignore-imitations` that such payments are a stranger's. An upgrade is done on purpose, and a backup is started by the service file, which has neither flag.

To refuse only the keys that were found would need their list, which a stranger can make as long as it likes. After the folder is cleared [and has paid](two-cleared-copies.md), an unknown payment only raises the alert, so no stranger stops a gateway that pays.

## Test
`conversion.rs` in `crates/gateway/tests/outbox`, with a power cut at each write. In the cluster tests, `gateway::upgrades`.

## Cost
An upgrade takes a flag, or else 32,768 slots without new payments: 18 minutes in one run, with four otherwise idle validators on a busy machine. A stranger can force one more start with the other flag. A backup that 9fda282 would have let pay on now stops.
A folder that 710e52e had converted downloads all payments that it remembers. The outbox has format 4.
