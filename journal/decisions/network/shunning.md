# A peer that sends garbage is soon as good as dead

**The problem.** In `liars/floods-16`, readers waited 5 to 8 s when a flood began. [Not reading a flooder](../clients/floods-and-lures.md) leaves it its bursts and the kernel's buffers, which fill every downlink for 3 s.

Now the first bytes that are no message close all three of that peer's connections (M5). So does anything that gets it ignored. These runs had kernel links on a quiet machine, and the bounds are 3,000 and 5,000 ms.

| | p99 until saved, ms | p99 until readable, ms |
| --- | --- | --- |
| before | | 5,247, 5,823, 7,935 |
| for 20 s each time | 3,183 | 4,799 |
| four times as long for each relapse | 859, 855, 859 | 1,399, 1,455, 1,455 |

With 20 s, the flood's beginning cost nothing. But at 48 s the liars came back for good at six validators that they no longer flooded, 260 blocks behind and reporting congestion. The leader withdrew four proposals about 2 s later, and payments waited 3 s. That happened in a shorter second run too, and its cause is not traced.
**The longer shunning avoids that return within the scenario, and does not cure it.** It makes a flooder's returns rare.

## What this does not stop

A flood of well-formed messages, or of any bytes that name another epoch, is held only to the rates of M5, which do not depend on the receiver's link.
We weighed a budget for other epochs, and a ban for staying over the rate. An honest validator that resumes after a pause does both, with its backlog, and would lose its peers just when it needs them.

## Attacking a leader's trust

A leader verifies certificates only when its votes are late, and waits long before it withdraws (V5). The simulator's lie `overclaim` gives a batch to the leader alone. It then claims a false certificate, or lets the other offers out at about the time of a withdrawal.

| five liars of 16 take turns | result |
| --- | --- |
| 48 such batches in 60 s | Honest transactions took 580 ms at the median, 740 at the 90th percentile, and 1,420 at worst. No view beyond 1 was needed. |
| 16 in 30 s, with processors at a tenth of their speed | The longest stall was 4.5 s, and view 2 was reached. An overloaded leader that trusts nobody must verify everything. |

Second offers (D6) were not tried.
