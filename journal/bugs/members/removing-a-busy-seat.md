# Removing a busy seat aborted every validator

## How it showed
An independent test of the core filled the lane of the fifth of five validators, and removed that seat by the runbook. Within seconds the
other four ended with "index out of bounds". Mirrors run the same task.

## Cause
The task that logs troubles remembered "the lane of seat 4 is at its quota". Five seconds after the handover it looked up the holder of seat 4,
to log that the trouble had ended. It could also fail at once: the members came from the newest known epoch, and the lanes from the last durable one.

## Fix
A trouble names its node when it begins, and nothing is looked up later (`node/src/observer.rs`). The members of an overview, and all seats that its
own status names, come from one snapshot of the epoch.

We went through the other tables that go by seat in a node:

| table | at a handover |
| --- | --- |
| a lane's use of its quota | It was passed on to a newcomer. It now starts from zero in each epoch. |
| peers' reports that this seat's key is used twice | A report from before the handover could alarm the newcomer. It now counts only if the key is still that of the report's epoch. |
| proofs of lies | [They accused the newcomer.](newcomer-accused.md) |
| the names in the notes of `status` | They were the newest holders', also for a node in an earlier epoch. They now come from that node's epoch. |
| the orderer's policy, and a mirror's acks and sources | They were already made anew. |

## Test
`the_trouble_of_a_removed_seat_ends_though_the_figures_still_have_its_lane`, for which the task's decision became a function of an overview and a time.
