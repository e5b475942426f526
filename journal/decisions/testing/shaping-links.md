# Shaping links without root

**The problem.** Every speed figure is measured through the lab's links, so they must be right, and
cheap enough not to be what is measured. The kernel's own tools need root, and the kernel at hand has
no `netem`, so it cannot add delay at all. Retrieval is meant to watch the queue *in the network*, so a
shaper that merely limits each socket's rate would hide the very problem that the design must solve.

**Options.**

1. *A token bucket for each connection.* No shared queue, so a download never delays a vote.
2. *A shared queue that stops reading when it is full.* Right for an uplink. A downlink is fed from many
   places, some on other machines, and nothing tells them to stop: the queue has no bound, or the
   senders know more than TCP could.
3. *Packets through a TUN device.* Real TCP, but it needs privilege and a system call for each packet.
4. *A shared queue, and a model of TCP around it.* Windows, acknowledgements by the way back, drops at a
   full downlink, and CUBIC. Packets travel in segments of 2 ms, so the cost hardly grows with the rate.

**The choice** is the fourth, with `--links kernel` beside it as a check. The model is a state machine
with time as an argument, so most of its tests are exact.

**Processes, not threads.** 128 validators have 24,384 connections, and a shaper holds both ends of
each: more than two processes' worth of descriptors. Machines need a connection between their shapers
anyway. So a shaper is one thread in a process of its own, and the same trunk serves within a machine
and between machines. A port for each pair would run out too, so the loopback address that a validator
dials says who calls whom.

**Accuracy**, on real sockets (`tests/lab/links.rs`), with headers added back:

| the file says | user space | kernel |
| --- | --- | --- |
| 10 Mbps up | 10.00 | 9.87 |
| 100 Mbps down, 80 ms away | 99.95 | 99.01 (no delay) |
| 80 ms round trip, least of 20 | 80.25 | |
| 30 ms round trip, least of 20 | 30.26 | |

The kernel's are lower because it counts 14 bytes of Ethernet too.

**Cost**, in cores of all shapers together, with stand-ins for validators, four regions, and other work
on the machine. One run each:

| traffic | turns of 0.25 ms, segments of 1 ms | 0.5 ms and 2 ms (chosen) |
| --- | --- | --- |
| 16 nodes, all links full at 200 Mbps, 4 shapers | 1.6 | 1.1 |
| the same, 8 shapers | | 1.5 |
| 16 nodes, all full at 1,000 Mbps, 4 shapers | 3.5, and up to 360 ms late | 3.7, and up to 260 ms late |
| the same, 8 shapers | | 5.9, at most 14 ms late, links 99% full |
| 128 nodes, 150,000 messages of 200 bytes a second, 8 shapers | 3.1 | 3.1, messages 0.7 ms late on average |

**A wrong guess.** I expected about a core for each GB a second, and measured two and a half to three.
The profile has no hot spot: two thirds is system calls, mostly loopback TCP, which charges the receiver's
work to the sender. So the number of shapers follows the sum of the caps, not only the number of nodes.

## A kernel link that wedged

Kernel links were token buckets then, as in the tables above. They are now [a delay line](a-delay-line.md).

The first `third-slow-16` on kernel links saved nothing at all after the drop, and it looked like a collapse of the
protocol on real TCP. It was the lab: not even a SYN crossed the throttled links. Lowering a token bucket's rate
also lowers its burst, and a queued packet of 64 KB that no longer fits the burst never leaves. Senders now hand
over at most four frames at a time, and no burst is smaller than that.

## Pacing limits and small messages

Once validators limited their sockets with `SO_MAX_PACING_RATE`, the model jammed after a collapse where the kernel did
not, since it sent lost bytes again at CUBIC's pace. A shaper now asks the kernel for the limit of each connection that
has fallen behind (446a1f6). With `examples/collapse.rs`, ten downloads limited to 5 Mbps in all loaded a downlink with
9 Mbps before, and load it with 5.3 now, as on the kernel.

The same example showed that turns at a full uplink are unlike a queue. Beside 200 uploads, messages that need 50 ms for
the way and 50 for the queue took:

| uplink | p50 | p99 |
| --- | --- | --- |
| the kernel's, six runs | 100 ms | 280 to 604 ms |
| all connections take turns | 3 s | 5 s |
| it drops, as the downlink does | 2 s | 5 s |
| first those whose last read was small | 3 s | 6 s |
| first those whose reads are mostly small (chosen) | 101 ms | 111 ms |

Judging by the last read fails because one wait is enough to fill a packet, and then the connection never catches up.
The choice matches the median, and is kinder in the tail, since the kernel loses some small packets too.

**It closed only part of the gap.** `real/third-slow-shallow-16`, shortened to a drop of 25 s, with the same validators,
one run each on a shared machine whose cores were saturated during the first:

| | model before | model after | kernel |
| --- | --- | --- | --- |
| saved during the drop, tx/s | 58,157 | 58,621 | 59,430 |
| saved, p99 | 7.0 s | 5.6 s | 3.5 s |
| the same for the fast members, from 8 s after the drop | 7.2 s | 4.9 s | 2.0 s |

Two known differences could explain the rest, and neither was tested. Validators count their sockets' retransmissions to
notice a shallow queue, and loopback has none. And the model is CUBIC, where they choose BBR.

## Whole runs on both kinds of link

Whole runs at c957d34, on one idle machine of 32 cores, one each. The last scenario ran twice on the kernel.

| scenario | | model | kernel |
| --- | --- | --- | --- |
| `speed/steady-16` | saved, p50 and p99 | 767 and 1,003 ms | 787 and 1,031 ms |
| | **readable, p99** | 1.2 s | 2.2 s |
| `real/lossy-16` | **saved, p99** | 1.6 s, which passes | 3.2 s, which fails |
| | repeated | 0.1% | 0.9% |
| | the slowest reader | 17 Mbps | 17 Mbps |
| `real/third-slow-shallow-16` | **saved during the drop**, of 60,000 tx/s | 25,600 | 18,900 and 20,800 |
| | saved, p99 | 47 s | 55 and 60 s |
| | download on a slow downlink of 10 Mbps | 1.5 Mbps | 3.2 and 2.6 Mbps |
| | most reconnects | 93 | 321 and 196 |

The kernel's figures are close to those that an independent review measured with a machine for each validator,
or worse. At 128 validators the model saved a fifth more during a drop than those machines did
([journal](../../measurements/baseline-0.2.md#beside-the-review)). So a pass on a bad day needs confirming.

So does a miss after a collapse, now that validators pace themselves. In `real/third-slow-shallow-16`, shortened to a
drop of 25 s, **the p99 was 5.6 s in the model and 3.5 s on the kernel**, in one run each on a shared machine. The model's
slow downlinks stayed full for over ten seconds, and the kernel's for three
([journal](shaping-links.md#pacing-limits-and-small-messages)).
