# Small steps of the clocks lift the wait for the time

**Found by** an independent test of time. It is open.

**How it showed.** All clocks were 5 minutes late, and stepped by 3 s three times. When they were then set right, 14 of 22 payments got a time 5 minutes early.

**Cause.** [The fix for a clock that keeps stepping](bug-a-stepping-late-clock-stopped-saving.md) counts steps until there has been none for 10 minutes, also those that were believed. After three, entries no longer wait for a doubt. We kept that fix, since the bug before it stopped all saving.

**What to try.** Count only steps that interrupt a doubt, or bound the length of all doubts together. It has no test yet.
