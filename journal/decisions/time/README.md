# Time

How the log gets its time, and what deadlines and statements may conclude from it. [The manual](../../../docs/time.md) has what users see.

## In force

- A block's time is the highest of its timestamps, in milliseconds. [Voters wait for a timestamp that is ahead of their clocks, and refuse a leader's stale one](the-clock-rules.md). A validator believes a leap of its clock only if f + 1 peers or its operator confirm it.
- [A validator's count lasts for one boot](a-count-for-each-boot.md). After a boot the clocks of a quorum decide, so no outage needs an operator.
- If all honest clocks leap together within one boot, [no rule can be right and also keep saving](what-no-clock-rule-can-do.md). The clock rules pause the log in that case.
- An entry's time and the retention of idempotency keys [assume that at most f honest validators have wrong clocks](what-rests-on-clocks.md), and no rule can do without that.
- In a block whose time no voter has checked, [a payment with a deadline means nothing](deadlines-in-unchecked-blocks.md), and its gateway signs it again.
- A statement is [a read by topic with one slot on either side](agreed-time.md). Its period [has exact bounds](exact-periods.md), so it waits for no minute to end.

## Superseded

- Up to protocol 4, a block's time was [the median of the minutes that lanes named](agreed-time.md). [Voters held entries back](voters-keep-the-time.md) until that time had caught up, and worked out [which minute to wait for](whom-entries-wait-for.md). [The clock rules](the-clock-rules.md) replaced all three, and most of this area's bugs went with them.

## Measurements and reviews

- [Attacking the clock rules of protocol 5](../../reviews/attacking-the-clock-rules.md)
- [Attacking agreed time](../../reviews/attacking-agreed-time.md)
- [The seeds with wrong clocks that still fail](../../reviews/failing-seeds-with-wrong-clocks.md)

## Bugs

[The bugs of this area](../../bugs/time/README.md) have a page each.
