# Fixed against adaptive pacing of retrieval

*This design of 0.1 has been replaced: see [sharing a link](sharing-a-link.md).*

**The problem.** Downloads share a first-in-first-out link with votes, at both ends. The first version
kept 8 MiB asked for, whatever the link. That is 1.3 s of a 50 Mbps link and 6.7 s of one of 10.

All figures are from single runs of shortened scenarios (`slower-than-the-log-16` for 40 s,
`third-slow-16` with 35 s of throttling), on four virtual machines of 8 cores with disks in memory.
The rest of the program changed between some of them, so small differences mean nothing.

| retrieval | `slower`: saved/s | p99, ms | read share | `third-slow`: saved/s | p99, ms |
| --- | ---: | ---: | ---: | ---: | ---: |
| none at all, as a control | 59,720 | 1,039 | 0 | 59,376 | 1,919 |
| fixed window (two runs of `slower`) | 50,046, 46,355 | 16,895, 20,095 | 0.14, 0.19 | 26,582 | 26,879 |
| adaptive, `2fbf1f8` | 60,485 | 1,727 | 0.54 | 59,052 | 2,143 |

The fixed window is that of the baseline, 1fb5902. For this table it was put back into the later program:
a constant rate of 1 Gbps, 8 MiB awaited, and no hanging up.

**The choice.** Two rates, one for each direction, steered by one-way delays (R5). LEDBAT runs a
controller for each connection, but 127 of them would each need acknowledgements, and their smallest
windows together would flood a slow link. Stamps on the messages that travel anyway cost no packet.
On the tests' model of a link, it fills 98 to 100% of 100 Mbps with a median queue of about 35 ms,
and is back within 5 s of a tenfold rise.

## What the model did not show

`third-slow` saved 16,130 a second with the controller that had passed on the model. Each step below
was found in the lab. The clients and the lab were being mended at the same time, and share the credit.

| saved/s | p99, ms | what was wrong, and what was done |
| ---: | ---: | --- |
| 39,466 | 14,399 | A link that drops packets never shows more than its 100 ms of queue, even when overloaded twentyfold. The rate fell by a few tenths a second, and late requests were replaced by more. |
| 51,382 | 14,207 | A standing queue now pulls the rate down to what is used, and nobody is blamed for it. But the slow uplinks stayed full for 12 s with answers that TCP had already taken. |
| 56,432 | 6,527 | Hanging up takes those bytes back. A slow validator still read in the gaps between dispersal's bursts. |
| 59,052 | 2,143 | Below 4 Mbps the rate rises only after 2 s without a burst. |

**Liars could stop it.** The queue was taken from the newest samples, and liars can always be the
newest: five of 16 kept a laggard at 0 of 160 slots. Now a queue that most peers contradict is believed
for 2 s. The opposite lie, that there is no queue, is not defended against beyond the bound on what may
be awaited. It would cost votes some delay.

## What failed: `third-slow-128`

It asks that every fast validator reads at 0.7 of its link, and **no variant did**. These are 65 s
copies on 32 machines, but for the second, which is the whole scenario.

| variant | worst | mean |
| --- | ---: | ---: |
| before whole batches and hanging up | 0.60 | 0.69 |
| `124ae4e`: peers tell their load and readers avoid it; suspects wait a round | 0.31 | 0.58 |
| the same, but only a validator whose own link collapses hangs up; a longer target queue | 0.43 | 0.56 |
| the same without the load | 0.56 | 0.68 |
| the same, counting delivered bytes, and suspects wait three rounds | 0.50 | 0.55 |

In the first, the uplinks of the two best placed continents were full while the others were half idle.
Steering by load evened them out and made everything worse, and the variants with later suspects also
lowered `slower`'s share to between 0.32 and 0.49. So both were taken out again (`db97f0b`). My guess,
not tested, is that a distant connection that is used now and then keeps a small TCP window, so that
its answers look queued or late. I would next keep to a stable set of distant peers. Hanging up only
at the collapsed end is probably right too, as it passed `third-slow-16`, but it was never measured alone.
