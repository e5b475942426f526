# Payees that keep up

**Shards on full links spent a quarter of them on second copies, and so stayed behind once they were behind. They now spend about a twentieth. Four smaller faults held payees up besides.**

## The problem

`mirrors/shards-32` passed one run in three. In `iso-128` two mirrors of three lagged 7 to 9 s, while their shards used 50 to 60% of their links. In `drop-128` a payee was 20 s behind, although two mirrors were current.

**The roofline.** Packets' headers, TLS and the envelopes of parts add about 6.5% to a chunk. So three links of 60 Mbps carry 169 Mbps of log, and a log of 140 leaves a fifth of itself to spare. Any waste above that fifth is a backlog that never shrinks.

## How it was measured

One mirror with four shards on 60 Mbps followed 143 Mbps from 16 validators in four regions, with `--links kernel`. From 5 to 9 s all four links fell to 20 Mbps, and from 10 to 20 s one fell to 6. That builds a backlog of about 3 s.
Each row is one run on a machine that others kept busy, so read differences under a fifth as noise. The first has four runs, which differed only by noise.

| dealer | estimate of a shard's downlink | most slots behind | caught up at | dealt again | chunks asked for beyond k |
| --- | --- | --- | --- | --- | --- |
| as before | as before | 574, 927, 658, 724 | not by 32 s | about a quarter, with the next column | |
| as before | **by what was delivered** | 552 | not by 32 s | about a quarter | |
| **only with room** | as before | 660 | 30 s | 8% | 4% |
| only with room | none, so TCP alone | 647 | not by 32 s | 12% | 11% |
| only with room | by what was delivered, but only on loss | 559 | not by 32 s | 12% | 6% |
| **only with room** | **by what was delivered** | **397** | **26 s** | **6%** | **2%** |

**Our first guess was pacing, and it was the smaller half.** With the estimate mended, the links were full and the mirror still did not gain.

## What was wrong

**Second deals.** A batch that took 0.3 s longer than usual went to a second shard, up to a quarter of all batches. With 1.5 s queued at every shard, waits vary by more than 0.3 s, so that quarter was always spent.
A late batch now goes only to a shard without a queue, or to one that is twice as quick. The oldest batch is exempt. That replaced the credit. A large batch also gets the time that its bytes take.
Counting the whole queue ahead of it too made the model's longest wait 1,505 ms, against a bound of 1,500.

**The estimate.** A mirror ignored [150 ms of delay](mirrors-that-lagged.md), so a queue of 50 ms showed only as heavy loss. The estimate then fell to half of the link, and grew by a tenth a second. After 6 Mbps it took 10 s to return to 60.
It now becomes the best that was lately delivered, also on 30 ms of delay, and grows back in 2 to 3 s. Busy processors cause such a delay too, so one that lasts a second is ignored. In the model of links, 5% above that best kept a standing queue, and 3% below it used 60 to 70% of a thin link.

**A shard that had been given little stayed so.** Its rate includes its round trips, so it looked slow. One got 10 of its 60 Mbps, 14 s after its link had recovered. Its batches now count half as much again while it is below the mean and on time.

**A restarted shard made its mirror lag by 1 to 2 s.** It took validators that it had never asked for the nearest, and so asked the farthest, which had not even connected yet. It now goes by the mesh's round trips, and is dealt little at first.

**A dead shard stopped a payee for 4 s,** if the mirror that it turned to had a dead shard too. That mirror rebuilt the batches one after another, and its trickle kept the payee from asking the third.
A payee now first asks each coordinator for just the proofs that its shards have at hand. The longest wait in the 12 s after such a kill fell from 8.0 s to 1.9 s, in one run each. The first of those runs also began further behind.

**A lone reader that was behind had the whole log indexed,** on one thread, since a slot counted as new until somebody had asked for later ones. The payee of `drop-128` got one page a second in its first 20 s, which fits a mirror that had lost half of its processors doing that. This is inferred, as the run did not record its source.
Slots more than 256 behind are now read by their outlines, and a mirror's threads no longer rest between turns.
Afterwards that payee gained only 0.1 s a second. It received 1.32 bytes for each of its payments at best and 1.55 with the comparisons of sources, on a link of 2.1 times its payments. So 0.6 s a second is its limit, and that is unchanged.

**A source that lags but keeps sending** was found only by the comparisons, which wait for up to a minute after one that has wasted bytes. A reader now sees from the attestations that its source is 0.5 s behind enough others, and asks one of those at once. What that gains by itself was not measured.

## `shards-32`

These are on a separate machine of 32 cores. The payee's p99 must stay under 2,000 ms, and saving's under 900.

| build | the payee's p99 | saving's p99 | processors stolen |
| --- | --- | --- | --- |
| [before](shards.md) | 6,431, 1,879, 5,471 | 903, 687, 671 | |
| without the two mends for a restarted and a starved shard | 2,511, 3,055, 2,591 | 1,879, 1,879, 703 | 16%, 18%, 4% |
| with all mends | **1,831, 2,223, 1,663** | 683, 659, 647 | 2%, 2%, 0% |

**So it passes two runs in three.** The shards received 1.05 to 1.08 bytes for each that they kept. The builds did not run in turn.
The longest waits, of 2.0 to 2.6 s, come from 42 to 48 s. One shard of the payee's own mirror has then just restarted, another falls to 6 Mbps, and repairs are still running. After the kill the longest wait was 1.6 to 2.0 s, against 1.3 in calm windows.
A recovered shard still had only 22 to 32 of its 60 Mbps after 30 s, so the mend for that works far better in the model than on real links. The mirror that had been paused for 10 s gained about 0.4 s a second, of a limit of 0.6.

## The processor time of a byte

The target is 6 ns, and nothing was changed for it. This is a new profile of a mirror that follows 75 MB a second from 16 validators, on a busy machine. It took 9.8 ns a byte, where 13.8 were measured before at a higher rate.

| | ns a byte |
| --- | --- |
| hashing | 1.4 |
| the code | 0.55 |
| AES | 0.1 |
| copying and clearing memory | 1.25 |
| waking threads | 1.5 |
| following the order, which a shard does not | 0.8 |
| the rest: sockets, the file, topics, allocation and the state machines, with no function over 0.12 | 4.2 |

The first three and the kernel's two copies are a floor of about 2.5 ns. No single change is worth over a tenth, so 6 would take fewer copies, larger parts and fewer threads together.
It does not limit shards: the fastest in `iso-128` took 390 Mbps, which is 0.7 of a core at 14 ns. The tunnels between the machines took more than the product did.

## At 128 validators, what is left

These are one run each, with the mends of the dealer and the estimate. Other tenants took 15% of the median machine's processors. In `firms-128` the payee's p99 was 1,647 ms.

**`iso-128` still misses.** The rows are means in Mbps from about 20 to 44 s, when the log grew by 2,500.

| mirror | its shards' links | received | kept | slots behind at 45 s |
| --- | --- | --- | --- | --- |
| us-east | 5,400 | 3,450 | 2,600 | 1,500 |
| europe | 4,000 | 2,350 | 1,700 | 4,000 |
| asia | 5,200 | 2,700 | 2,050 | 3,400 |

Once all caps were lifted, two mirrors took 8,200 Mbps, so processors are not the limit. The payee received 1.1 bytes for each of its payments in most seconds, and waited for saving and for the second mirror.

- Shards of every size used about 60% of their links. Those under 320 Mbps still lost 3 to 5 Mbps of packets, so their traffic comes in bursts.
- They received 1.3 bytes for each that they kept, and thin ones 1.5 to 1.6. The run does not say how much of that is second deals. We suspect chunks that are asked for in place of slow ones, which the runs at 16 validators hardly have.
- Validators used 50 to 70% of their uplinks. The 28 with under 80 Mbps still served 19 Mbps each, and k = 43 chunks wait for the slowest.

The next thing to try is the dealer's rule for chunks: a shard with a backlog asks for no stand-in, except for its oldest batch. The model of retrieval needs swinging uplinks to judge that.

**In `drop-128` the payee's p99 was 9.9 s.** All three unsharded mirrors were 2 to 10 s behind for most of the run, with 10 to 40% of their processors stolen. None took much over 600 Mbps of its 2,000, and the log needs about 510.
In the run before, the thread of the tunnel between the machines had 89 to 97% of a core at that rate. The payee was another 2 to 4 s behind the second mirror and saving, and received 1.3 to 2 times its payments. Comparing sources on a link that is nearly full is still too dear.
