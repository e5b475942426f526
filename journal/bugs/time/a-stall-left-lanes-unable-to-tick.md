# A stall left lanes unable to tick

## How it showed
We traced [the simulator's pauses after wrong clocks](../../reviews/failing-seeds-with-wrong-clocks.md). In most of them the voters waited their whole 70 s for the ticks of honest lanes.
Short stories then showed the same with right clocks and no liar: saving resumed 82 s after a stall, and the first entries had a time that was minutes old.
On real processes, two restarts in a stall of 30 s paused saving for 71 s more, and backdated 287 entries. With the fix it resumed in 4 s, and none was backdated.

## Cause
A lane could not tick until its batches were ordered, and those waited for the tick. That came about in two ways.

- **A tick of an abandoned generation.** A lane seals no tick while its newest lacks a certificate. That included the ticks of a generation that it had left, which never get one.
  A restart in a stall is enough for that if the lane carries a signed batch. The opening would have voided them, but it cannot be ordered by itself once an entry follows it.
- **A full lane.** A tick may take one batch beyond the allowance. If the stall outlasts that tick's minute, there is no room for another.

## Fix
Only the ticks of the present generation count.

A lane that has no room for the awaited tick leaves its generation. The opening needs no allowance, and nothing can follow it until it is ordered. That voids the backlog, and the tick is sealed before the backlog is sealed again.
An asynchronous view may still have stale cuts from before the stall, so a voter that holds such an opening passes over them, as it does when it holds the ticks (A5).
It does so only once more than half of the clocks have reached the minute. Without that, the simulator saw a validator with a fast clock release its share while the log was on time.

An independent test of this fix then had a late leader and a view timeout of 60 s. The opening waited 90 s for a view change, which used up the 70 s for the ticks, and entries were backdated.
So the time in which a lane ends with an opening has a patience of its own, as long as the leader views can last. Adding it to the 70 s would not do, since the sum would shrink just when the tick is sealed.

| other options | why not |
| --- | --- |
| Keep more of the allowance for ticks. | While only the order stands still, each minute takes another batch, so no reserve is enough. |
| Vote for entries that the voter has known since before the minute. | A restart forgets that, and a new disk never knew it. |
| Pass over stale cuts whenever any empty batch waits. | A single tick would end views that are about to get the others. |

## What it costs
After such a stall a full lane disperses its backlog again, and its gateways resend their batches. A liar can draw out a lag by five view timeouts with an opening.
With a timeout of 60 s and a late leader, the simulator took 330 s to order the opening and then the tick.

## What is left
A lane of 0.3.0 seals no tick while any of its ticks is unordered. An independent test of a rolling upgrade found that one such lane in a bare quorum still pauses saving for 70 s, and entries are then backdated.
A restart with a signed batch does it. So does a stall over two minutes' ends with any entry in that lane, which backdated 291 entries. The simulator cannot run 0.3.0, so there is no test.

We had no time to try either of these.

| option | doubt |
| --- | --- |
| Let a cut end at an opening below the claimed tip. | It mends only the restart. Proposals would have to carry the opening's certificate, or [views stand still](../../decisions/time/voters-keep-the-time.md). |
| Order the entries that are below such a lane's old tick first, and keep the others waiting. | Done at once, it lets a lying carrier backdate payments. Done when the patience ends, it keeps the pause, and needs another timer and another case in A5. |

## Tests
`a_carrier_that_is_restarted_in_a_stall_ticks_again` and `a_lane_that_was_full_when_a_stall_began_ticks_again`, in the simulator. The second also fails without the change to A5.
`a_full_lane_ticks_in_time_however_long_the_view_timeout_is` has the late leader.
