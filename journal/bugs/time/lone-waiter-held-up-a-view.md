# A voter that alone waited for the time held up a view, and in vain

## How it showed
In an independent test of [the fix for stale cuts](../agreement/stale-cut-in-a-bare-quorum.md), three of four validators started after a day off, and one was restarted within its doubt. Saving resumed 110 s later, and 282 entries had the time of the day before.
Founders that started 16 s apart saved entries without a time. Beside two validators of 0.3.0, saving resumed after 79 s, where it had taken 19 s.

## Cause
One peer's doubts used up the others' patience, and they proposed stale cuts. When the ticks came, only that peer still waited, and passing over stale cuts takes f + 1 coin shares.
That fix had also removed the short patience for ticks that have come, on the wrong guess that nobody waits alone.

## Fix
Holding the ticks has a patience of its own, of 15 s in each lag. So voters that have given up wait again when the ticks come, and a lone one waits no longer than that.

| other options | why not |
| --- | --- |
| End the patience 10 s after a share was released in vain. | It was tried. The pause was shorter, but the entries were still backdated. |
| Release shares early even after giving up. | Nothing would bound how long a liar can spoil views by showing its tick to one validator. |

If agreement itself takes over 15 s, a stale cut can still be decided. [That was mended later.](slow-views-outlasted-the-wait-for-a-cut.md)

## Tests
`a_voter_that_alone_waits_for_the_time_holds_up_an_asynchronous_view_only_briefly`, `voters_that_have_used_up_their_patience_wait_again_when_the_ticks_come` and `founders_that_start_late_and_apart_give_the_first_entry_a_time`, in the simulator.
