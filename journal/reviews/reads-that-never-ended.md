# Reads that never ended

**The problem.** The [outside check](../decisions/testing/one-check-of-the-promises.md) got gateways, payees and exporters. In its first two
full runs no answer was wrong, but some never came. Both causes were in reading, and both were a forgetting between one request and the next.

## A home that is cut off

A gateway's validator heard no peer, and still answered. Payments went elsewhere within 5 s. But every read began at home,
so a payee that polled was told for ever that there was nothing new. Each search for a first copy waited 2 s for a head and
then 5 s for a page, at home again. A gateway that was killed every 10 s answered nothing for 90 s.

None of the options was measured.

| | what is wrong with it |
| --- | --- |
| Tell payees to poll with `current=true` | Each poll adds a barrier to the log, and the tutorial's payee does not. |
| Let the client remember who last proved a head, and read there | In a slow cluster another validator sometimes wins that race. A read of the whole log would then cross the member's link for no reason. A gateway that only reads asks for no head. |
| Stay with whoever last had a new slot, as a follower does | After one restart of home, a payee would never go back. |
| Always ask home first, and another too once home has had nothing new for 5 s | An idle log costs one request elsewhere every 5 s, for each payee. |

**The choice** is the last, in `4f8002b`. Searches and looks back begin at the validator that has just shown the log to be that long.

## An application that hangs up

The forger sent payments whose validity began 32,768 slots before. Looking back so far, through thinned slots, took longer
than the 5 s for which payees waited. A request that was dropped took its cursor with it, so each retry began anew. Ten payees
of the two runs had not caught up 120 s after the last fault.

The first thought was that the check was too impatient. But any timeout is too short for some look back, and whoever may
submit chooses its length. Finishing a dropped read in the background would have let one application's retries pile up, each
with a look back of its own. So in `e26a59c` the gateway keeps the cursor, and the library keeps the place of the look back.

**What was left.** That place was in memory, so an exporter that was restarted more often than it could look back made no progress.
[Memos](../bugs/reading/look-back-begins-anew.md) have mended that.
