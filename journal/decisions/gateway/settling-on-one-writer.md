# Settling on one writer behind any balancer

**The problem.** A gateway that is given a new key takes over. Whenever keys keep reaching both
gateways of an account, they take turns, and each turn holds payments up for 5 to 10 s. [An
independent test](../../bugs/gateway/two-gateways-fought-behind-a-balancer.md) got there with one
restart behind the manual's own set-up.

**The options.** Only the chosen ones were built. The others were judged by reading.

| option | why not, or why |
| --- | --- |
| Publish settings that never fail back | It mends one balancer, and no round robin. |
| A standby refuses keys while the other gateway pays | An application that reaches only the standby would never be paid. |
| A standby is unready while the other pays | A standby that starts under load would never be ready, and would page. |
| Double the wait at each loss | Fights become rare, but a pending key waits up to 160 s. |
| **The loser ends streams and closes connections** | A balancer chooses only at a new request or connection, so this is the only way to move an application. |
| **The loser answers waiting requests with 503** | Otherwise its pending keys make it take over again, which leaves pending keys at the other, and so on. A retry gets them paid by the winner. |
| **After a second loss, it yields while its refused keys get paid** | The chain itself shows whether applications reach the other gateway. That settles a round robin, and shuts nobody out for over 10 s. |

The last rule waits for a second loss so that an ordinary failover and failback leave a ready
standby. A gateway that yields in this way is unready, so that a balancer's checks stop sending it
keys, but its `can_pay` stays 1, since nothing is wrong with it.

**What is left.** Two applications that each reach only one gateway still make them take turns. No
rule can do better, since each must be paid.
