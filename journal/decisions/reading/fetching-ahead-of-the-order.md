# Mirrors fetch a batch while it is being ordered

## The problem

On 131 machines in four regions, at 150,000 payments a second, a payee's p99 was 3.4 s where saving's was 1.7 s (`main-job/firms-128`), and 5.6 s against 3.9 s when links dropped (`drop-128`).
The records of the first run show where the time went. The lag is estimated from one status a second, and so is coarse.

| mirror in | has a block after the median validator, p50 and p99 | retrieves it later by, p50 and p99 |
| --- | --- | --- |
| the US | 46 and 141 ms | 0.3 and 1.4 s |
| Europe | 7 and 43 ms | 0.3 and 1.5 s |
| Asia, which serves the payee | 71 and 103 ms | 0.5 and 2.4 s |

So the feed was near its floor, and retrieval was not. By the code, a mirror asked for nothing until it had the block. It asked exactly k validators without knowing which had been left out of the batch,
and each miss cost another round trip. It waited up to a second for a slow one. The log is appended in order, so the worst of several hundred requests held up every later payment.

The payee's link adds to that. Its topic takes 9 of its 20 Mbps, so a backlog takes about as long to drain as it took to form. It also received 1.25 to 1.41 times its payments in six later runs,
where pages alone are about 1.08 times. The rest is comparing mirrors. In three of those runs that we looked at, the Asian mirror also fell 3 to 5 s behind as the load began.

## The options

| option | floor after the block | why not |
| --- | --- | --- |
| Ask after the order, with spares | a round trip to the k-th holder, 160 to 220 ms from Asia | A whole block comes as one burst, which is worst just after a stall. Not built. |
| Voters push to their subscribers | none | Each owner leaves out other voters. A mirror would have to subscribe to far more than k, and could not turn from a slow one in time. Not built. |
| **Voters give notice, and the mirror asks at once** | none, if agreement takes longer than a round trip | Chosen. It reuses the bounds, pacing and timeouts of requests. |

The floor that remains is the feed, judging and one sync, the way from the second signer, up to 100 ms between pages, and the page's time on the thin link. We estimate 0.3 s for the Asian payee.

## What each change gave

| change | measured on | before | after |
| --- | --- | --- | --- |
| Prefetching | `good-day-32`, one run each on a saturated machine: the payee's p99 less saving's | 832 ms | 336 ms |
| | the same: from block to retrieved, p50 and p99 | not logged | 65 and 250 ms |
| | the same: a mirror's bytes for each of the log | 1.03 | 1.13 |
| | simulator, two owners that answer late: the ninth decile | 608 ms | 54 ms |
| A rival stream is dropped once the first has what it offered at first | the client's model, with a source 150 ms behind the others: bytes received | 106% | 104% |

Two changes were not measured by themselves. A source's queue counts four times as much as its distance, so that mirrors leave thin uplinks alone. A mirror's estimate of its downlink begins at 1 Gbps, and not at 200 Mbps.

`drop-32`, cut to 40 s, ran twice with each version on a machine that was 85 to 99% busy. The new one lacked only the 1 Gbps start, and also had changes to agreement. The payee's gap at p99 was 2,544 and 1,856 ms before, and 144 and 488 ms after.
Saving's p99 late in the drop was 1,391 and 4,159 ms before, and 1,839 and 1,327 ms after. That is too noisy to show whether prefetching slows saving.

**The shorter comparison is not shown to help on real processes.** One overloaded run of `good-day-32` still had 1.34 times the payments, against 1.30 and 1.32. A reader with a backlog still downloads pages twice while it compares.

## The cost of a byte

At n = 16 and 920 Mbps on a saturated machine, a mirror took 1.42 cores, or 12 ns a byte: 60% judging and appending, 14% its port, 12% the retrieval thread and 12% sockets.
At 2.4 Gbps those two single threads would each be under half busy, so chunk hashes and sockets stayed where they were. Judging would fill 2.2 of its three threads, so a mirror now has one for every two cores.

`cargo bench -p tidelog-core --bench hot_paths -- download` times the computing alone, at n = 128. These are the best samples of three runs on a busy machine, whose medians moved by 30%. Each row includes those above it.

| change | 250 KB | 2 MB | kept |
| --- | --- | --- | --- |
| none | 1.25 ms | 10.1 ms | |
| transactions sorted by length, and hashed 16 at a time | 1.12 | 9.2 | yes |
| tree nodes 16 at a time | 1.13 | 8.5 | yes |
| topics sorted by an integer key, since `memcmp` was 10% | 1.14 | 9.1 | no |
| verified chunks are not hashed again, and the batch is not copied | 1.05 | 8.3 | yes |
| decoding in stripes of 2 KB, to stay in the cache | 1.02 | 8.5, and 13 in two runs of three | no |

That is about 4.9 to 4.1 ns a byte. We had hoped to halve the whole cost. But computing is less than half of it, and the rest is fresh pages for the file, copies, TLS and the port.

## What is open

- A lying owner can have batches voted on that are never ordered. Mirrors download those, within that lane's quota. If they fill the 256 MB, mirrors fetch after the order as before.
- A false chunk is found out only when its batch is ordered. That costs a round trip, and its sender then rests for 64 s.
- **2.4 Gbps is not shown.** `scenarios/mirrors/million-16.toml` has run only at 40% of its load, on a shared machine. With prefetching alone and the cores 93% busy, the mirror was 0.4 s behind.
  With the cheaper hashing and the larger pool, and the cores 99% busy, it was 10 and 16 s behind in two runs. We blame the machine, but have not shown that. Once the load had ended, it caught up at about 3 Gbps in both. [Later measurements](../gateway/costs-of-each-interface.md#the-mirror) go further.
