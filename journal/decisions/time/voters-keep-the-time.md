# Voters keep stale times out of the log

*This design is superseded. See [The clock rules of protocol 5](the-clock-rules.md).*

## The problem

A stall leaves the log's time behind, and the first entries after it [were backdated](../../bugs/time/a-payment-backdated-by-a-stall.md). The first fix had the carrier hold payments until the time had caught up.
Independent tests then got past that in five ways: a carrier with a late clock, a plain transaction, a clock that was being set right, a second restart, and a thin link. All had one cause. A single validator decided, by its own clock and its own patience.

## What cannot be had

Take four validators, of which one is silent, two show a late time and one an early one. The two may be a liar and a wrong clock, so the time must not follow them. They may also be right, and saving must go on all the same.
So an entry can be promised a true time only while most clocks are right and heard. A silent validator may merely be slow, so some timer must decide when to go on without it.

## Where the rule goes

| option | verdict |
| --- | --- |
| Clock readings in votes or certificates | Votes on different readings do not aggregate. Cuts, records and blocks would change, and clusters on protocol 3 would keep the bug. |
| The carrier holds plain transactions too | They could not be accepted in a stall, and a lying carrier holds nothing. |
| No lane vote for an entry while the time lags | Under load every lane has such an entry, with its tick behind it. Owners would have to void their lanes at each stall. |
| **No lock vote for a cut that would give an entry a stale time** | Chosen. A block's time includes its own ticks, so an entry and the tick behind it are ordered together. |

A cut needs the votes of f + 1 honest validators, and one with a right clock is enough. A restart now errs on the safe side, since a validator that has just started has all its patience left.
No format changes, so the rule needs no charter. It holds once n − f running validators have this release and right clocks.

## When the wait ends

One wrong clock used to delay only its own lane. Beside a validator that is down it could now delay everybody, so validators ask each other about their clocks.
Denials by half of them end the wait in one round trip. Otherwise only the time in which a quorum answers counts against it, so no stall uses it up. [A later change](whom-entries-wait-for.md) simplified this.

The question rides in the nonce of an echo. A new message would have needed a version of the wire, and would have got no answer from 0.3.0, whose answers are needed for the wait to end.

## Why ticks do not expire

The same answers keep [false ticks](../../bugs/time/a-stopped-validators-false-tick.md) out of the log. The plan had been to let ticks expire in the ledger, under protocol 4.

| a tick expires | why not |
| --- | --- |
| when the log's time rises | After an outage, a liar could raise the time by one minute whenever all but one of the needed ticks are in, and so hold it back for ever. |
| after so many blocks | A number that is seconds in a busy log is a day in an idle one. |

## Wrong guesses

- **A proposer can always stop short of a lane's first entry.** If that leaves only an opening, it has no certificate to show for it. Ten of 48 simulated histories with wrong clocks then stood still.
- **A clock that nobody supports can name the log's next minute.** Two such clocks and a liar then made the time a minute early. It now names the minute that most clocks have reached.
- **A validator that has just started can always serve its whole doubt.** Two of four that had been down for ten minutes then cost 30 s, although the others had never stopped. It now takes the word of f + 1 peers that are sure, if nobody denies it.
- **One upgraded validator in each quorum is enough.** With one of four down and one on 0.3.0, a payment after a day off waited for 50 s, and still got the old time. A late clock does the same in the simulator.
  Such a validator proposes a stale cut, and an asynchronous view cannot end without the cuts of a quorum. So the others must give up, and the coin may pick that cut. [That was mended later.](../../bugs/agreement/stale-cut-in-a-bare-quorum.md)

## What it costs

- Plain transactions now wait with the payments, which is up to 40 s after a long outage.
- A proposal from before a stall gets no votes after it, which costs a view. An asynchronous view has no timer, so there it costs 10 s.
- If most clocks have reached a minute and their ticks do not come, all entries wait for up to 70 s.
- A validator whose clock stays ahead of the log asks each peer twice a second.
- While the log is on time, each message of agreement costs a few comparisons, and each wake-up one more reading of the clock.
