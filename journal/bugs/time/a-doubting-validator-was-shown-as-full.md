# `status` showed a validator that doubted its clock as `full`

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** After two hours off, every row said `full`, which tells an operator to mend the archive. No chunk store was full.

**Cause.** The table called every voting validator `full` that could not vote for new batches, and the lack of a time had become a second reason for that.

**Fix.** The table looks at the chunk store itself, and the row's note names the clock. The command also fails while at most f validators believe their clocks, since those that keep a count would otherwise pass for a working quorum.

**Cost.** `status` fails after a false leap of all clocks too, although payments without a deadline then go on.

**Test.** `a_machine_that_boots_with_a_fast_clock_is_outvoted_and_is_not_shown_as_full`.
