# What no rule about clocks can do

**If the honest clocks all leap ahead together, every rule either backdates entries, or moves the time ahead for good, or stops saving.**

## The proof

A validator sees its clock, its uptime, its disk and its peers. Take two histories, in each of which all validators stop, start, run for a time U, and then see their clocks step ahead by D.

| | they were off for | the clocks at the start | the step |
| --- | --- | --- | --- |
| A | D | late by D, as on machines that resume with the time of their shutdown | sets them right |
| B | a moment | right | is false, and is undone after a time T |

Until T has passed, every input is the same in both, so every rule does the same. An entry that is sent after the step can get:

1. the old time. In A it is backdated by D.
2. the new time. In B the log is ahead by D. It cannot come back, since statements of the periods in between have verified as complete (G17).
3. no place in the log. Since T can be any length, a rule that always does this never saves again in A.

So a rule can only choose when to pass from one to the next, and each choice is wrong for some T. The f liars can claim the new time in B, so up to f right clocks in A change nothing.
A start with clocks that are ahead is the same: a week off looks just like a moment off with clocks that are a week ahead.

## What was chosen

| the step comes | entries | wrong if |
| --- | --- | --- |
| at a start, in the next 10 minutes, or to a time of which f + 1 peers are sure | wait for up to 40 s, and then get the new time | it is false, and lasts longer |
| otherwise | get the old time for up to 10 minutes, and then the new | it is true, or is false and lasts longer |

| other options | why not |
| --- | --- |
| Hold entries for the whole 10 minutes. | One bad time server would stop all payments for that long, and a longer fault would still move the time. |
| Count the first 10 minutes from the machine's boot. | It spares a restarted validator in B, and backdates in A on a virtual machine that was resumed. |
| Ask a time server. | That is one more clock, and the likeliest cause of the step. |

`clocks_can_be_far_ahead_for_minutes_soon_after_a_start_too` and `clocks_that_are_set_right_long_after_a_start_backdate_no_payment` are expected to fail. Each has a twin that passes, and demands the opposite of the same kind of inputs.
