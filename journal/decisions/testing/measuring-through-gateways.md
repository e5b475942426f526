# Measuring through real gateways

*This page describes commit babd862, which was never released.*

**The problem.** A bank's applications pay through `tidelog gateway`, and no figure of ours had gone through it. What the lab called
gateways were clients of the library. An independent review ran the real one under load, and found that one hung validator stopped it for minutes.

Now a load with `via = "gateway"` starts a gateway process for each client, and the lab plays the application ([how](../../../docs/internals/lab.md#gateways)).

## Checking what an application cannot see

The lab [checks a run](checking-a-run.md) by adding up hashes of each transaction with its position, once from the receipts and once from the log.
An application has neither a receipt nor the bytes in the log, since its gateway makes the envelope. We considered three ways, and built only the last.

| way | |
| --- | --- |
| Fetch each receipt with `GetTransaction`. | Several kilobytes for each payment, so the check would be most of the load. |
| Guess the envelope. | The lab would have to know the gateway's head and its private topics, and would change whenever they do. |
| Hash what the application knows. | Both sides hash the position, the key, the topics and the data. The log's side does so only for a copy that is valid there. |

So a wrong position, other data, or "saved" for a copy that came too late all break `saved_stays`. Validators are still compared on the whole envelope.

A gateway that loses its keys passes that check, because each answer is true. So the follower that reads the whole log also keeps four bytes of each key's first
envelope, and a second envelope breaks `counts_once`. A test empties a real gateway's outbox at each restart, and sees `counts_once` fail while `saved_stays` holds.

`Submit` answers in order, so one slow payment would make all later ones look slow. The first design spread the payments over 48 streams to bound that. It was dropped before it
ran, when the gateway got `Pay`, which answers in any order.

## What the lab costs

These are from the dev profile, on a machine whose cores were mostly busy with other work.

| run | the lab's own cores |
| --- | --- |
| 60,000 payments a second at one gateway, with the follower of the whole log | 0.27 |
| `--links real` between 8 namespaces: a member with 2 gateways and 4 outside clients | 0.05 |
| the same, for a member with 16,000 payments a second at 4 more gateways | 0.13 |

## How the gateway of 77a5a8b fares

`scenarios/gateways/faults-16.toml` with kernel links and disks in memory, with the release build of 77a5a8b for validators and gateways. That gateway has no `Pay`, so the lab
was changed to use one `Submit` stream. A slow payment therefore holds up the answers behind it, as it would have for an application.

**Other work saturated the machine's 32 cores for nearly all of each run, and none was made on an idle machine.** Even before the first fault the median was 1 to 8 s.
So these figures show how the gateway fails, and not how fast it is.

| | the file asks | run 1 | run 2 | run 3 |
| --- | --- | --- | --- | --- |
| saved a second, from 10 s on | 49,000 | 27,120 | 22,399 | 14,875 |
| median | 1.3 s | 26 s | 36 s | 86 s |
| the longest wait | 8 s | 120 s | 137 s | 1.3 million had no answer 120 s after the load |
| p99 in the last 15 s | 2 s | 75 s | 62 s | no answer |
| mean time at the validator that gave the receipt | | 3.9 s | 3.5 s | 4.6 s |
| mean time outside it | | 31 s | 40 s | 59 s |
| the largest gateway's memory | | 213 MB | 195 MB | 225 MB |

No key had two envelopes, and no answer was found wrong. Nine tenths of the time passed outside the validators. When run 3 ended, the log held 5.2 million keys, and only 4.2 million
had been answered. That fits the review's finding: a payment that was sent again waited until f + 1 validators had downloaded it, and in this file nobody keeps up with the log.

To tell the gateway's part from the machine's, we ran the file with a tenth of its load and of its links, once with each version and both at the same time. The second is
a dev build from when the gateway had just begun to [answer from any receipt](../gateway/outbox.md). The machine was saturated again.

| of 5,000 payments a second | 77a5a8b | answering from any receipt |
| --- | --- | --- |
| saved a second, from 10 s on | 3,606 | 5,201 |
| unanswered when the load ended | 162,509 | 7,744 |
| the longest wait | 97 s | 14 s |
| mean time at the validator | 2.8 s | 3.0 s |
| mean time outside it | 13.7 s | 0.2 s |

The validators were equally slow in both. The old gateway's backlog grew with every fault and never shrank until the caps lifted.
