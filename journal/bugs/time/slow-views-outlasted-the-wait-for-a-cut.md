# Slow views outlasted the wait for a cut with the ticks

## How it showed
An independent test of clocks on real processes set `view_timeout_ms` to 10,000, and gave the leader a late clock. The first entry after an outage then got the time at which that began.
The simulator shows the same with default settings, on links of up to 2 s.

## Cause
[Voters that hold the ticks](lone-waiter-held-up-a-view.md) refused stale cuts for 15 s in all. That limit is meant for a voter whose vote an asynchronous view cannot do without.
But it also ran in leader views, which end by themselves, and in asynchronous views that were only slow. So the voters gave up, and voted for a stale cut.

## Fix
The 15 s now count in each view by itself, from when the voter has released its coin share. Only a coin that does not come shows that too few others pass over the stale cuts.

A liar can show its tick and take it back, so the whole wait still needs a bound. That is two timeouts more than there are leader views, and 60 s.
By rule V3 the voter has stopped voting in leader views before the first part is over, whatever the timeout is. The 60 s are left for asynchronous views, of which each passes over the stale cuts.

| other options | why not |
| --- | --- |
| Complain at once of a leader whose cut is stale. | A lying leader would keep its cut back until the patience is over. It does nothing for asynchronous views. |
| Add the leader views' time to the 15 s. | A lone voter would hold up an asynchronous view for minutes, and slow links would still use up the wait. |
| Count the whole patience in views. | A view in which a voter cannot release its share would need a timer all the same. |

## What it costs
A leader with a stale cut now costs what a slow leader does, which is one and a half timeouts. The longest wait in a lag grows from 165 s to 210 s and five timeouts.
On real processes with a timeout of 30 s, saving resumed 80 s after a start that followed a day off. Half of that is the clock's doubt.
If asynchronous views elect nothing but stale cuts for 60 s, one can still be decided.

## Tests
`a_leader_with_a_late_clock_backdates_no_entry_however_long_the_view_timeout_is` and `a_late_clock_backdates_no_entry_on_slow_links`, in the simulator.
