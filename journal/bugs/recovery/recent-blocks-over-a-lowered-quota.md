# After a quota was lowered, a new disk stayed recovering while the log was idle

## How it showed
A tester found it, on real processes and with unusual timers. One of the last blocks had over 700 slots when the load stopped, and `batches_per_s` was lowered from 100 to 5 by the runbook.
A validator on a new disk then kept dropping its peers, and gave the cue only once clients submitted again.

## Cause
A recovery fetches the newest blocks on the control channel, whose largest message follows the present quota.

## Fix
The runbook has 40 small blocks ordered first. The limit is unchanged, since each liar can make a validator hold a message of that size.

## Test
None is new. Another tester followed the new step on real processes, after blocks of about 800 slots, and the cue came in under 3 s in both runs. The transactions must differ, or they are retries.
