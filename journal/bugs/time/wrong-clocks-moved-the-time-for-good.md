# Clocks that were wrong for seconds moved the log's time for a year

## How it showed
An independent check of the promises restarted three of four validators with clocks a year ahead, for five seconds. Every later payment had that time, and the statements of the true days were valid and empty.
Another test got there with one liar and one wrong clock, beside the lane of a validator that had been stopped just after a false tick.

## Cause
A validator named whatever its clock showed, at once, and the log's time never falls.

## Fix
A clock must keep to a leap for a twentieth of its size before the validator names it.

| the leap | shown by | the wait | meanwhile |
| --- | --- | --- | --- |
| a step while it runs | the machine's uptime | 15 s to 10 minutes | it counts on from the time that it believed |
| a start far beyond the log's time | that time, or a later minute that f + 1 lanes have | up to 40 s | it names no minute, and [payments wait](a-payment-backdated-by-a-stall.md) |

The uptime includes suspension, so a machine that wakes up is believed at once.

| other options | why not |
| --- | --- |
| Bound the rise from one block to the next. | After a week off, payments would be backdated until the time had crept up. It would also change the protocol. |
| Let the time fall again. | A finished period could gain entries, so no statement would be final. |
| Wait 10 minutes at a start too. | Nothing at a start tells a week off from a wrong clock. Payments must wait or be backdated for all of that time. |

For the same reason no finite wait helps against a majority of clocks that stay wrong for longer.

## Cost
A cluster that was off for over 14 minutes saves its first payment about 40 s later. Plain transactions do not wait.

## Test
`wrong_times.rs` among the simulator's stories. Its `step_clock` leaves the uptime alone. `set_clock` moves both, so the older stories still test minutes that are named at once.
