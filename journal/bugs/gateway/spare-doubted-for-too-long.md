# A spare doubted for too long, and its remedy did not always work

**Found by** independent tests of the gateway. Both cases were known issues.

## An old lowering

A change of key undid another gateway's lowering of the retention, however old, since it could be a thief's. A folder now notes on its own clock when it read the lowering.
Once the former retention has passed, no key is left that was signed under it, and the doubt ends.

It cannot end sooner. Six days after a lowering from 720 hours, the log is the same whether the firm or a thief has made it, and in the second case a key of a week ago may be retried.
`--stolen-since` at the spare's first start, or `--lower-keep-hours` at any, decides that.

The test is `a_standby_keeps_an_old_lowering_when_it_gets_a_spare`.

## An empty folder

A spare on an empty folder says 503 if the whole chain does not fit. That is the only safe answer. Take a chain of a year, and one whose keys were all paid in the last hour, with a thief's times between them.
The headers can be the same, and [the blocks' times bound no age from below](stale-block-time-paid-twice.md). In the second chain every key may be retried, so the folder must have them all. The manual now says so.

The remedy, a restart with `--stolen-since`, dated the stored keys anew only if they took half of the folder. An earlier restart went on through the whole chain, and kept its oldest keys as young ones.
In an account from before 0.3.0, the wait for that time's keys went on too. A history that a spare has read and has forgotten nothing of is now read again whenever that flag rises. The 429 of a full folder names the flag as well.

The test is `a_spare_that_cannot_hold_the_whole_chain_refuses_until_it_is_told_when_the_theft_was`. It replaces the expected failure.
