# A fault of the simulator outlasted its own end by an hour

## How it showed

Seed 7087135 took 4,049 simulated seconds to converge. It passed only because the limit of 180 s had been made to count from when all queues had drained.

## Cause

A validator was throttled to 4 KB/s while a liar flooded it with chunks. Each message was given its time of arrival when it was sent, and kept it when
the throttle was lifted. The validator restarted meanwhile, and the answers that it needs in order to start stood at the end of that queue.
No protocol could have converged, since the network delivered nothing to it.

## Fix

The 180 s count from the end of the faults again. When the faults end, whatever is under way arrives within 120 s, in order. Nothing is lost, and
a history with shorter queues is not changed.

## Test

`a_lifted_throttle_holds_up_nothing_beyond_the_end_of_the_faults` plays that seed.

An independent review found that this shortens a queue in six of the first 3,300 histories. So that very late messages are still
tested, `a_validator_catches_up_after_a_queue_of_many_minutes` lets a whole queue arrive in its own time.
