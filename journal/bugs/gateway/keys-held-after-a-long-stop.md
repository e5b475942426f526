# After a long stop a gateway paid nothing, and said that it was ready

## How it showed
A tester found it, on real processes. A gateway was stopped for 90 s, in which the slots since moved to the archives. Then the one bucket service of all four validators answered 503.
The log made progress, and `tidelog submit` was saved. The restarted gateway took keys and sent none: they were pending after 75 s in both runs, and were paid 28 and 23 s after the bucket was back.
All that time `/readyz` said 200, and the gateway logged nothing. One of 9fda282 paid in 0.1 s.

## Cause
Since [the fix for a backup in place](backup-put-back-in-place.md), the first payment after a start waits until the seals in all slots since the stop are read. An outbox takes keys meanwhile,
so it counted as ready.

## Fix
Only the silence is mended. Once keys have waited 10 s for that check, the gateway logs one warning, sets `moved`, which raises `GatewayNotCleared`, and fails `/readyz` with the slot that it has got to and what to do.
The keys are on its disk and keep the check going, so it recovers with no request. A restart whose check is shorter shows nothing.

## Test
`a_gateway_whose_keys_wait_for_old_slots_says_so_and_recovers_unasked`, which fails without the fix.

## Cost
A load balancer drops a gateway in that state, although it would still take keys, answer known ones and serve reads. No format has changed. [The earlier page](backup-put-back-in-place.md#cost) has the length of the wait.

## What stays open
The wait breaks P2. `a_restarted_gateway_pays_while_the_slots_since_its_stop_cannot_be_read` shows it, and is expected to fail. The check stays, since a second payment is worse than a late one.

Take a folder that was only stopped, and a backup of it whose original then paid one key, in a slot that cannot be read now. The two have the same bytes, and all slots that they can read may be alike.
So whatever lets the first pay that key lets the second pay it again. That rules out each shortcut:

- **To read only the newest slots, or to give up after a while,** misses that one seal. Its payment has counted, however long ago it was valid.
- **A mark of a clean stop** is in a backup of the stopped folder too.
- **To read the newest slots first** exposes most backups sooner, but clears no folder sooner.
- **To skip slots that are older than `--keep-hours`** helps only after a stop of over a day. Slots have no time, so it would rest on the date, and a wrong date would then pay twice.
- **To wait for only 30 s,** as [a gateway does after a pause](a-gateway-that-woke-up.md), is to give up after a while: a backup would pay again whenever an archive is slow.
- **To read parts of the range at several validators at once** could shorten the wait by a fixed factor, and not at all while the archives are down. The outbox records one slot up to which all is read,
  and judges seals in the log's order, so that is no small change. It was not built.

Validators could keep the newest seal of each outbox outside their archives. That is a new protocol, with a state that any submitter can grow, and it was not tried.
