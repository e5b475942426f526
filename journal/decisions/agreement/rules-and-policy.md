# Separating what must be right from what may be wrong

## The problem

An independent review of 0.1 could not tell which lines of `protocol` it had to trust. Nine files imported
each other in a circle. The struct that collected a batch's votes also held its send queues and its
estimate of the uplink. A `Context` of 17 fields went everywhere with the signing key in it, and parts left
values there for each other: agreement left the leaders for dispersal, and dispersal left the uplink's rate
for agreement. Most of the coming work replaces guesses about speed, and each such change would have
touched files that can fork the log.

## The options

| option | why not, or why |
| --- | --- |
| Only move the estimators out, and let the rules call them. | The rules would still choose *when* to act, so a new policy would still mean edits to the rules. |
| A `Controller` trait that the rules call, as Quinn has for congestion control. | It suits one decision with one answer. Here there are about a dozen, and each rule would need the trait as an argument. |
| The policy as a state machine that returns lists of commands. | Clean, but a command can be out of date by the time that it is carried out, as when the first offer of a batch fills the uplink. |
| **Rules and policy that do not know each other, and a thin layer that joins them.** | Chosen. |

Only the last was built. The orderer tells the policy what happened and asks it small questions: how large
a batch, if any; which offer next; which views to leave; whom to ask. The answers are times, sizes and
validators' numbers. It then calls a rule, which is safe to call at any time with any such answer, or asserts
that it may be called. The policy's whole world is an `Env`: the time, the committee's size, and random numbers.

Retrieval is cut in the same way. Its rules keep their own record of who was asked what, so that the
policy cannot credit an answer to the wrong peer.

Resending lost messages stayed with the rules. It has a timer, but no guess about the network, and
liveness needs it.

## Showing that nothing changed

The simulator hashes the time of every event of a history. Any message that is sent in another order, and any
random number that is drawn in another order, changes that hash. It was the same before and after, over 400
histories for retrieval (`f71de60`) and 300 for ordering (`c957d34`). That constrained the design in one
way: the rules and the policy share one generator of random numbers.

The new assertions found a bug within the first 200 histories. An owner whose key had signed the highest
possible generation began to disperse the same batch again and again, and kept every copy. It was mended
first, in a commit of its own (`ebd543f`), so that the comparison still held.

## What it cost

More lines: the joining layer is new, and so is the list of the policy's methods. Those methods are still
many, about 30 for ordering and 25 for retrieval, because today's policy has many feedback loops. The seam
makes them countable. It does not yet make them few.

The token bucket and the back-off are still our own, at about 30 lines each. The libraries that we know read
a clock of their own or refuse an amount above the burst, and here time is an argument and an answer is
charged after it is made.
