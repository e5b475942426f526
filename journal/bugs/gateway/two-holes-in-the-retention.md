# Two holes in the account's retention

**Found by** an independent test of the gateway. Both have been mended since: [the first](keys-of-0.3.0-had-no-stated-retention.md), whose cause was another, and [the second](spare-doubted-for-too-long.md).

| how it showed | cause | what to try |
| --- | --- | --- |
| A gateway paid under this release, was rolled back to 0.3.0 with 72 hours, and paid a key. After 50 hours an empty folder paid it again. | By reading, 0.3.0 passes on the bits of the counter, so its terms seem to state the former 24 hours. | Make a term that 0.3.0 has counted up recognisable, and treat it as unsaid. |
| Six days after a lowering, two gateways changed to a spare. Both went back to 720 hours, discarded their histories, and stopped paying. | The fix for a thief's lowering doubts every lowering by another folder, for ever. We kept that fix, since the bug before it paid twice. | Have a folder forget a lowering once it has itself run under it for the former retention, and never discard for a mere doubt. |
