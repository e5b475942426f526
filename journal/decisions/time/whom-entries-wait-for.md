# Whom entries wait for

*This design is superseded. See [The clock rules of protocol 5](the-clock-rules.md).*

**Entries wait for the latest minute that more than half of the validators may yet name. That is worked out at each look, and not remembered.**

## The problem

[A voter's wait](voters-keep-the-time.md) ended with a flag, "has given up". Three rules cleared it, and a timer carried it into the next lag. The flag did not say why it was set, so it outlived its reason, or was never set:

- [Entries went on with an old time after enough clocks had been set right.](../../bugs/time/given-up-voters-ignored-corrected-clocks.md)
- [A short stall within a minute of giving up backdated entries.](../../bugs/time/short-stall-after-giving-up.md)
- [A needed clock that was seconds late paused saving in each minute.](../../bugs/time/slightly-late-clock-paused-saving.md)

## The rule

A peer may yet name the minute unless it denies it, or has been silent for long. Either ends with its next word. Silence adds up over lags, and is forgotten once the peer's lane is on time.
Only peers that claim the minute and do not tick are left to a timer. That has 70 s for each lag, and runs only while entries wait. The validator's own doubts have 80 s more, and [agreement on ticks that have come](../../bugs/time/lone-waiter-held-up-a-view.md) has [60 s beyond the leader views](../../bugs/time/slow-views-outlasted-the-wait-for-a-cut.md). Each counts only a quorum's answers.

| other options | why not |
| --- | --- |
| Let all patience add up over lags. | Short stalls at many minutes' beginnings would use it up, with every clock right. |
| Renew the patience whenever a denial ends, or the log's time rises. | A liar beside one late clock could do either for ever. |
| Let any denial by half end the wait. | Two clocks that are 10 s late would let an entry have the time from before an hour's stall. So a denial only lowers the minute that is awaited. |

## What it costs

- Entries wait for a corrected clock's doubt, which is 15 to 40 s, where they used to be backdated.
- If most clocks leap far ahead long after a start, entries wait for 3 s [while the peers are asked](../../bugs/time/late-correction-was-doubted-for-minutes.md).
- A peer that claims the minute and ticks late still costs a wait in each minute if its tick is needed. That is a liar, a thin link, or 0.3.0 with a late clock.
