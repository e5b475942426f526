# A founder without a block vouched for any clock

## Who found it
The check of the promises, in `long-outage`. The case was then changed to give every validator a block first, and promise N62 was narrowed.
An independent record of requests, made by a model, showed it again on real processes.

## How it showed
Four validators started with clocks that were 25 hours ahead. One of them had never stored a block. One operator confirmed a clock, and the log's time moved by 25 hours. That should take f + 1 operators.

## Cause
A validator whose head has no time believes any clock, or no log could begin. It then named that time to its peers like any other, and never judged it again. With the confirmed validator it made f + 1, and the other two believed them.

## Fix
Such a count is *blind* (T4), and is named to nobody. It stays so until an operator, f + 1 peers or a block vouches for it. A block does if its time is at most 30 minutes before the count began, which is the rule of a start.
If a checked block has an earlier time, the validator drops the count and doubts its clock.

| option | verdict |
| --- | --- |
| Judge the clock again at the first block with a time. | Not enough, since its first pongs leave before any block has come. A liar's timestamp of 1970 in an unchecked first block would also make all founders doubt. |
| Judge the present reading, and not the one that began the count. | A first block that is decided half an hour late would make all founders doubt. |
| Let the receiver discount a peer by the beat in its pong. | A log has beat 0 for its first ten seconds, and so has a founder without a block. |
| Mark a blind time in the pong. | That changes the wire. |

A second history was never traced: two operators confirmed a clock that was a year ahead, one of those validators stopped, and a third leapt alike. Those are f + 1 false confirmations, and a peer's word counts for 30 s, so by reading that is the rule at work.

## What it cost
Until the log's first time, which a tick brings after about 11 s, founders name no time. So `status` cannot say that one's clock is off.
At first it also [stopped a founding](a-founding-stopped-when-clocks-were-set.md) in which over f clocks were set in those seconds.

## Tests
`a_founder_without_a_block_and_one_confirmation_end_no_doubt` in the simulator, and three tests of founders in `doubted_clocks.rs`. `long-outage` and N62 are as they first were.
