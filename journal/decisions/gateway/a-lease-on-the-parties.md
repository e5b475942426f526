# A lease on the list of parties

## The problem

Whoever is sent a batch can read it with the keys that it is sealed for, whether or not it counts. A gateway that is paused or cut off cannot tell a handover from the lack of news, and so [went on sending for the former list](../../bugs/gateway/payment-sent-for-a-former-list.md). It must know that its list is in force before the bytes leave, and paying must not get slower for that.

## What is possible

Without clocks, a gateway must hear from a quorum between taking a payment and sending it. If it hears from fewer, those may be the liars and the cut-off, and the others may have handed over. So one round trip is the least, and only a clock can remove that.

| option | wait for an ordinary payment | why not |
| --- | --- | --- |
| A barrier for each request or batch | one more save | It doubles both the latency and the slots. |
| Ask a quorum before each upload | one round trip | It costs n requests for each batch, and a gateway with `--via` would still need the barrier. |
| The carrier confirms before the upload | one round trip | The carrier is the very node that may be cut off or lie. |
| Upload under a one-time key, and release that after the proof | one round trip | It hides only the time of a large upload, and needs a new format. |
| A lease, and `charter submit` waits until it has ended | none | The handover would be in force while the lease still runs. It only renames the hole. |
| A lease, and validators delay their vote on the charter | none | The log would not pause, but no order proof would show that no charter is waiting. Busy gateways and those with `--via` would get no lease from the log. |
| **A lease, and validators delay their signature on the handover** | none | It was chosen. The log pauses for 2 s at each change of the parties. |

With the chosen one, any proof that the epoch had not ended at some moment is a lease for 2 s from then. A busy gateway gets those for nothing, from the order proofs of its own batches. A quiet one asks the validators, which takes no slot. One that reaches no quorum orders a barrier.

## What it costs

The lab ran 7 validators in three regions, with round trips of 93 to 220 ms, for 40 s. A busy gateway paid 300 times a second, and a quiet one every 3 s on average. It was one dev build, in which a temporary switch turned the check off, or shortened the lease to nothing. The three took turns on a 32-core machine that other builds kept saturated. Each cell has the median time to save of three runs, in ms.

| gateway | no check | **the lease** | a proof before each upload |
| --- | --- | --- | --- |
| busy | 218, 217, 238 | 214, 293, 303 | 391, 507, 445 |
| quiet | 186, 194, 214 | 184, 265, 287 | 279, 393, 357 |
| busy, with `--via` | 217, 215, 239 | 215, 295, 301 | 675, 1,215, 787 |
| quiet, with `--via` | 205, 192, 218 | 347, 435, 461 | 393, 599, 447 |

The lease's second and third runs met a busier machine: their dispersal and agreement were slower too. The stage that holds the wait for a lease took 32, 46 and 43 ms on average, against 32, 33 and 37 with no check, and 346 to 665 with a proof before each upload. It has not been measured on a quiet machine.

We then ran all three at once, at a load average of 240, where a save takes longer than a lease lasts.

| gateway | no check | **the lease** |
| --- | --- | --- |
| busy | 1,879, 2,191, 1,495 | 2,047, 2,175, 1,295 |
| quiet | 1,807, 2,007, 1,231 | 1,935, 1,935, 1,239 |
| busy, with `--via` | 2,543, 2,271, 1,679 | 8,447, 6,015, 1,519 |
| quiet, with `--via` | 2,255, 2,111, 1,671 | 3,423, 3,567, 1,943 |

So a gateway that reaches a quorum pays nothing that we could measure. One that does not waits for a barrier after each silence, and for every batch once saves take about 2 s. Overlapping its barriers would shorten that, at the price of more slots.

Each part is needed. With the check, the notice or the owner's drop switched off alone, the test that changes the parties under load failed in three runs of three.

## Details that matter

- **The check is at the upload.** Our first plan was to keep it where requests are taken. A gateway would then refuse payments whenever the log stands still, and would still upload its pending ones to anybody, at any later time.
- **The port promises from the ordering thread's last look,** and not from the present. So a paused thread cannot make it promise too much.
- **The gateway's clock advances by the steady clock or the wall clock,** whichever has run further, since the steady one misses a machine's sleep.
- **Voters do not refuse a batch for a former list.** Owners of 0.4.0 seal those again, and their lanes would stand still for good. It would gain nothing against a liar, who has the bytes and can publish them as a plain transaction.
- **Beside validators of 0.4.0,** an answer without `notice_ms` counts as a full notice. The promise then holds from 2 s after the handover, and nothing waits.
- **A barrier for the lease has no fixed limit, and a reserve at the node.** We first used the readers' call as it was. [Followers could then starve it](../../bugs/gateway/followers-starved-the-lease.md), and [its 10 s stopped a slow log's payments](../../bugs/gateway/lease-gave-up-every-slow-barrier.md).
- **An upload that had begun before the handover is a cost of the format.** We first listed it as impossible to mend. A review showed that a second encryption, which the validators open only for a batch that has counted, would hide it.
- **Exposure is told in a header.** We first made it a field of the body, and then saw that this breaks P3: only one process knows it, and a body must be the same at every gateway. An empty `readers` has that fault too, and applications use that list to see that their payee can open the payment.
