# A delay line for the kernel's packets

**The problem.** The lab had two networks, and neither could show real TCP across an ocean. The model in
user space is a model. `--links kernel` had token buckets, but took its delays from `netem`, which the
kernel at hand lacks, and had no loss. In both, a client reached every validator for free. An independent
review of 0.1 ran real gateways on real links, and found half the throughput that the lab had shown for a bad day.

**Options.** Only the last was built.

1. *Token buckets in the kernel, and only the delay in user space.* Every packet still passes through
   user space, and each change of a trace costs a `tc` command for each link. A bucket's queue cannot be
   tested on a fake clock, and one had [wedged](shaping-links.md#a-kernel-link-that-wedged) before.
2. *TUN devices with segmentation offload.* Fewer system calls, but a full queue or a loss must split a
   merged packet. It was to be the next step if plain packets cost too much.
3. *TUN devices with plain packets, and the whole link in user space.* One read and one write for each
   packet. The queue is the same code as the model's.

**The design.** Each member and each outside client is a network namespace with one TUN device. A link is a
state machine with time as its argument (`links/kernel/link.rs`). Its queue holds no packets, only the time
at which it will be empty, so a packet's arrival is known the moment that it is read. The links are dealt
round one thread for every four cores. A thread takes a turn every 0.25 ms at real-time priority, and
reports how late its turns began, and how many packets the devices dropped while they waited for it.

A placed client's sockets are made by the library, so it runs on a runtime whose threads are all in its
namespace. The lab moves itself into a namespace with a `veth` to each member. That did away with three
relays for each validator.

**Accuracy**, on real sockets (`tests/lab/links.rs`), with headers added back:

| the file says | measured |
| --- | --- |
| 10 Mbps up | 10.00 |
| 100 Mbps down, 80 ms away | 99.99 |
| round trips of 80 and 30 ms, least of 80 | 80.44 and 30.40 |

**Cost** (`examples/flood.rs`): 16 members in four regions, each sending to all others over TCP. One run
each, on 32 virtual cores that had a load average of 43 to 53 from other work. The cores are those of the
delay line's eight threads, and include the kernel's work on arriving packets.

| each link | carried by all downlinks | cores | latest turn of a second | lost by the lab |
| --- | --- | --- | --- | --- |
| 0.1 Mbps | 1 Mbps | 0.6 | 0.5 ms | 0 |
| 200 Mbps | 3,070 to 3,120 Mbps after 8 s | 2.9 to 3.3 | 0.4 to 4.3 ms | 0 |
| 1,000 Mbps | 10,800 to 12,500 Mbps | 7.1 to 7.6 | 120 to 220 ms | 11,000 to 23,000 packets a second |

So it costs about a core for each Gbps, and offload was not needed. Sixteen full links of 1 Gbps are too
much for it, and it says so. In whole runs on a saturated machine its latest turn was 27 ms late.

**What went wrong.**

- *A new namespace is not an untuned Linux.* It inherits the machine's congestion control, which here is
  BBR, so the earlier kernel links ran BBR on such a machine. They also turned slow start after a pause off.
- *A namespace may not make CUBIC its default* unless the machine's `tcp_allowed_congestion_control` lists
  it. The lab does not change the machine, so it then sets CUBIC on its own routes. A socket that chose
  Reno before `connect` got CUBIC that way, and one that chose it afterwards got Reno. The report warns of it.
- *The model sent a lost packet again after one round trip,* even if nothing followed it. With 2% loss, the
  p99 of lone messages was 150 ms, and 374 ms in the kernel. It now waits for a timeout, and has 350 ms.
  [The lab's guide](../../../docs/internals/lab.md#which-to-believe) lists the differences that remain.

## Caps on real machines

`--links real` diverts the run's ports to `ifb` devices with token buckets, in both directions. That leaves
the device's own queueing discipline and a login alone, and TCP does not see the queue: one connection had
750 KB in an uplink of 20 Mbps after six seconds, and was still growing.

A filter sees only headers, so each kind of client calls a port of its own. An outside client must cross its
validator's link, which loopback does not, so it runs on another machine.

It was checked once on 8 virtual machines of 2 cores at d49290d, with packets of 1,500 bytes and 80 ms between
two halves. It measured round trips of 0.6 and 80 ms, a link throttled to 10 Mbps carried at most 10.02 in each
of 19 seconds and 10.4 in the last, and no cap was left afterwards.
