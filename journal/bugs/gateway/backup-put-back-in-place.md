# A backup that was put back in place paid before it had read the log

## How it showed
It was a known issue, and held to be impossible to mend. An independent review, by reading, found the argument unsound. It assumed that a restart must pay while nobody has downloaded the log.
No promise says so: P2 holds once f + 1 download, and N24 asks only that a start needs no validator. (The fix [does break P2](keys-held-after-a-long-stop.md) while old slots cannot be read.) On real processes with one validator that downloads, such a backup paid a retried key again.

## Cause
Only a folder in another place read its seals before it paid. One at home read them in the background, and its first payment could be faster.

## Fix
Every opening, also after a halt, is followed by the check that a moved folder has before its first stamping: the seals are read up to a head that is asked for once a key waits.
Keys are still taken, and what was stamped is still sent, with no validator to read from. A new outbox is spared.

## Test
`a_backup_that_is_put_back_in_place_pays_nothing_before_it_has_read_the_log`, and in the cluster tests `a_backup_in_place_does_not_pay_a_retry_that_comes_before_it_has_read_the_log`. Both fail without the fix.
`a_halt_that_only_an_application_has_noticed_does_not_hold_up_the_next_payment` guards the check after a halt.
`a_first_copy_is_given_once_one_validator_has_downloaded_it_and_no_other_before` had a restarted gateway pay while nobody downloads, which is the bug. Its outbox now has no seals left to read, and its assertions are the same.

## Cost
The first payment after a start waits for a head and a download: 70 to 150 ms in eight restarts with four idle validators, and 70 to 120 before. While nobody downloads it stays pending.
After a long stop, the gateway reads its topic in all slots since. That is slow in the archive, and strangers can fill that topic. An outbox whose first run never reached a validator reads from slot 0.
A tester measured it on real processes, in single runs on a busy machine. The stop lasted 200 s, in which the log grew by 25,000 slots at 0.55 MB/s.

| the cluster | the first payment took |
| --- | --- |
| archives on disk | 9 s, and 0.1 s under 9fda282 |
| and one validator down | 5 s |
| and the gateway's own validator hung | 20 s |
| a bucket that answers in 30 ms | 19 s |

That is 3 to 10% of the stop. Longer stops were not measured: if it is linear, a night costs 20 to 70 minutes. While those slots cannot be read, [it pays nothing](keys-held-after-a-long-stop.md).

## What stays open
A backup pays again while all that it lacks is under way. Two fixes were built, and run through the scenario `folders` of the frozen check of the promises.

| attempt | outcome |
| --- | --- |
| Each sending first has a seal saved in an envelope of its own, so that nothing is under way without a trace. | G9 broke: 27 entries that no application had sent. To use a void copy of the payment instead gives its key two envelopes, against P1. |
| A moved folder moves the log until all that was under way has expired. | N24 and P2 broke: a new payment was still refused after 63 s. |

Nothing lies between these. Let the original send its first payment after the backup, and let that be slow. By G9 and P1 it has put nothing before it in the log but empty batches, which name nobody.
So the backup cannot tell itself from a folder that was moved, which must pay that key in 60 s. Then either both envelopes count, or they are the same, or the first has expired.

- **The same.** Validities could be aligned to fixed windows, and seals be made from the key alone. But a retry may name fewer topics, and the backup cannot know the others. And at some head the window changes, with an envelope of the old one still under way.
- **Expired.** The default quotas let four validators add 400 slots a second, so 32,768 take about 80 s even if the gateway floods every lane. It moves an idle log by about 30 a second. A lifetime that this would cover is 10 s of a busy log,
  which is no more than the age of the head that it counts from.

A trace outside the log would escape this argument: a serial that n − f validators store before each sending. But a gateway with `--via` reaches only one, and could then never pay (P2).
