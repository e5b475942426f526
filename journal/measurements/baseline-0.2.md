# The baseline for 0.2

**The problem.** The lab of 0.1 gave its clients a free network, and an independent review found far less
throughput on real links. The lab now has placed clients, and kernel links with distance and loss. Before any
work on speed we needed to know that it shows the same failures, and to have figures to beat.

**The result.** All seven scenarios fail, in the ways that the review found. At 16 validators the kernel links
are as harsh as the review's machines, or harsher. At 128 only the model can run, and it is kinder. The checker
found no saved transaction lost, moved or changed.

**Conditions.** Commit c957d34, release build, scenarios unshortened, one run each unless stated.

- *16 validators:* `--links kernel` with CUBIC, on one idle machine of 32 cores (virtual, Linux 6.18), disks in
  memory. It was 34 to 63% busy on average, and the delay line lost no packet and was at most 36 ms late.
  The reports of these runs were not kept, so this page is their record.
- *128 validators:* the model in user space, on 32 machines of 8 cores with ext4 disks, 29 to 62% busy. The
  machines' processors may differ by a factor of two. [The reports](results-before-gateways.md) are kept.

## The figures

Over the whole run. Every transaction was saved in the end. *Lag* is that of the worst validator when the load ended.

| scenario | saved of offered, tx/s | p50, p99 in s | repeated | saved at home | lag, s | most reconnects |
| --- | --- | --- | --- | --- | --- | --- |
| `third-slow-shallow-16` | 41,357 of 60,019 | 22.7, 54.5 | 33% | 56% | 85 | 321 |
| `third-slow-deep-16` | 49,377 of 60,019 | 13.5, 38.7 | 18% | 50% | 75 | 179 |
| `lossy-16` | 49,210 of 49,995 | 1.02, 3.01 | 0.9% | 86% | 57 | 406 |
| `lost-home-16` | 67,195 of 69,986 | 2.48, 15.5 | 30% | 17% | 63 | 419 |
| `crowd-16` | 12,976 of 60,483 | 63.7, 122 | 74% | 27% | 62 | 272 |
| `real-third-slow-128` | 145,653 of 150,006 | 2.35, 44.3 | 34% | 43% | 100 | 872 |
| `real-tidewater-128` | 139,430 of 150,012 | 7.65, 57.6 | 55% | 9% | 167 | 3,422 |

Every expectation, over its own window, with its bound in brackets. Times are in seconds.

| scenario | missed | held |
| --- | --- | --- |
| `third-slow-shallow-16` | 18,902 tx/s in the drop (58,200); p99 54.8 (4.5), of `fast` 58.6 (2.5), at the worst `slow` node 41.0 (3.5); repeated 0.329 (0.01); lag of the fast 21.1 (5); reconnects 321 (5) | none |
| `third-slow-deep-16` | 35,985 tx/s in the drop (58,200); p99 38.9 (4.5), of `fast` 41.7 (2.5), at the worst `slow` node 26.1 (3.5); repeated 0.184 (0.01); lag of the fast 22.8 (5); reconnects 179 (5) | none |
| `lossy-16` | **`all_committed`**; p99 3.25 (1.8); readable in 336 (3.5); no current read answered (0.95); repeated 0.0094 (0.001); reconnects 406 (2) | 49,967 tx/s |
| `lost-home-16` | 67,184 tx/s (68,500); p99 of `others` 16.0 (3.5), of `hubs` 15.1 (2.5), and their longest wait 32.2 (7); at home 0.33 of `others` (0.95), and 0.05 of `hubs` after the return (0.9); repeated 0.296 (0.025) | none |
| `crowd-16` | **`all_committed`**; 12,171 tx/s (58,800); p99 of `gateways` 122 and of `crowd` 117 (2.5); repeated 0.736 (0.005); read at 0.21 of the link (0.5) | none |
| `real-third-slow-128` | 115,678 tx/s in the drop (145,500); p99 45.1 (5), of `fast` 25.3 (2.5), at the worst `slow` node 58.1 (5); repeated 0.339 (0.01); read at 0.52 of the link (0.7); reconnects 872 (10) | none |
| `real-tidewater-128` | 143,535 tx/s (148,500); p99 58.6 (2), at the worst node 124 (3.5), of `outside` 191 (2.5); repeated 0.555 (0.005); read at 122 Mbps (280); readable in 186 (8); no current read answered (0.7); reconnects 3,422 (10) | 510 MB, 0.98 cores |

`no_stale_reads` was untested in `lossy-16` and `lost-home-16`. At 128 the checker found only 27% and 34% of the
receipts in the log, because its sums say nothing of a stretch that holds a repeat, and the audit is a sample.

The shallow scenario ran twice. The first time, the machine's host was busy, and the lab said that it had sent
its load late. That run saved 20,839 tx/s in the drop, with a p99 of 60.2 s, 29% repeated and 196 reconnects,
and its fast validators were only 2.3 s behind. So runs differ by a tenth in throughput, and by far more in lag.

## Beside the review

The review had a machine for each validator, real TCP and queues of about 50 ms. For its rows at 16 we edited
`lossy-16` and `third-slow-shallow-16`: queues of 50 ms, no loss unless stated, and `failover = false` for
*pinned*. Its workloads were like ours, but not the same. In a drop, the rate is that of the drop's minute.
Our latencies at 16 are over the whole run.

| n | work | the review: tx/s; p50, p99 in s | the lab |
| --- | --- | --- | --- |
| 16 | a good day | all; 0.71, 0.95; reading keeps up | all; 0.81, 1.09; reading keeps up |
| 16 | 0.2% loss | all; 0.83, 1.3; reads 66 of 100 Mbps | all; 0.86, 1.38; reads 38 to 81, and 60 on average |
| 16 | six links drop | 30,700; 22 | 22,087; 20.6, 52.5 |
| 16 | the same, pinned | 59,400; 1.9, 9.6 | 57,767; 1.57, 17.2 |
| 128 | 43 links drop | 96,700; 8.2 | 115,678; 6.6, 50.2 in the drop |
| 128 | there, the median slow member saves | 272 of 1,172 | 514 of 1,000 |
| 128 | there, download on a slow downlink | two thirds | 3% |
| 128 | no drop: steady links there, swinging ones here | 148,800; 1.8, 7.9 | 143,535; 7.6, 57.6 |
| 128 | there, the median validator downloads, and reads | 146 and 75 Mbps | 115 and 83 Mbps |
| 128 | there, its new connections in 30 s | 850 | 420 |

**Can the figures at 128 be believed?** As failures, yes: their latencies miss by nine times or more. As sizes they are
too kind. The model saved a fifth more in the drop than the review's machines. At 16 it saved 23 and 35% more
than the two runs on the kernel, with a half to a third of the reconnects. And it does not show download
crowding a slow link at all: that took 23 to 37% of the slow downlinks in the kernel's runs with short queues,
and 15% in the model's. [The lab's guide](../../docs/internals/lab.md#which-to-believe) lists the likely causes, which we did not
separate. **So a pass at 128 in the model is not enough.** Confirm it with kernel links at 16, and on real links.

One error goes the other way. The links were over 50 ms late in 14% of the machines' seconds of
`real-tidewater-128`, at worst by 1.6 s, and in 2% of those of `real-third-slow-128`. That is nothing beside a p99
of 58 s, but it will matter beside one of 2 s.

## Where the bytes went

The mean downlink over the load, in Mbps. The first row is the good day above.

| scenario | total | votes | chunks | useful download | wasted download | clients | rest |
| --- | --- | --- | --- | --- | --- | --- | --- |
| a good day at 16 | 102 | 0.67 | 15.2 | 78.9 | 1.6 | 1.0 | 4.8 |
| `third-slow-shallow-16` | 76.8 | 0.44 | 14.2 | 33.5 | 9.9 | 13.3 | 5.6 |
| `third-slow-deep-16` | 86.8 | 0.40 | 14.3 | 45.2 | 7.3 | 14.4 | 5.1 |
| `lossy-16` | 60.6 | 0.60 | 11.6 | 25.4 | 12.7 | 4.9 | 5.4 |
| `lost-home-16` | 119 | 0.49 | 21.9 | 47.1 | 15.8 | 25.1 | 8.5 |
| `crowd-16` | 52.7 | 0.60 | 14.0 | 13.1 | 3.2 | 17.4 | 4.5 |
| `real-third-slow-128` | 134 | 1.3 | 9.1 | 92.4 | 15.1 | 7.0 | 8.8 |
| `real-tidewater-128` | 138 | 1.6 | 11.4 | 76.8 | 28.6 | 7.8 | 11.9 |

The means hide the slow links. During the drop their downlinks were full, and clients that had left home took 3.2
of the 10 Mbps with short queues, 5.1 with long ones, and 4.6 at 128. The fast links were half empty at 16.

## Where the time went

The mean transaction, in ms. The rest passed outside the validator that gave the receipt: in the client's
backlog, on the way, and in attempts that were refused or abandoned.

| scenario | total | batching | dispersal | agreement | acks | receipt | rest |
| --- | --- | --- | --- | --- | --- | --- | --- |
| a good day at 16 | 821 | 46 | 212 | 525 | 32 | 0 | 5 |
| `third-slow-shallow-16` | 22,912 | 228 | 618 | 661 | 42 | 2,259 | 19,105 |
| `third-slow-deep-16` | 13,558 | 227 | 575 | 888 | 58 | 1,263 | 10,548 |
| `lossy-16` | 1,115 | 62 | 393 | 566 | 31 | 9 | 56 |
| `lost-home-16` | 3,745 | 65 | 349 | 667 | 42 | 959 | 1,663 |
| `crowd-16` | 61,089 | 156 | 389 | 764 | 100 | 3,572 | 56,108 |
| `real-third-slow-128` | 6,505 | 267 | 395 | 927 | 85 | 873 | 3,958 |
| `real-tidewater-128` | 11,625 | 227 | 356 | 879 | 87 | 1,668 | 8,407 |

## Checks of the lab

- *Bytes against arithmetic.* Of a log of 100 Mbps at 16, a validator lacks 15/16 of the batches and 5/6 of each, so it
  must download 78.1 Mbps. `steady-16` reports 78.0 as useful, in the model and in the kernel.
- *Bytes against the links' counters.* On a good day the rest is 4.7% of a link, and headers alone are 3.5%. It grows
  where validators close connections with bytes on the way. At 128 no downlink carried over 1.05 of its cap in any second.
- *Stages against latency.* On a good day the validators' stages explain all but 5 of the clients' 821 ms.
- *Uplinks against downlinks.* At 128, 1.3% and 2.5% of what the uplinks carried was neither dropped nor received.
  The model does not charge a downlink for bytes whose connection has closed, so closing one is too cheap there.
- *One fault was mended.* A report named the first five breaches of a promise as if they were all. It now counts the others.

**`all_committed` in `lossy-16` is the validator's fault, and not the lab's.** Settling lifts the caps, but loss is part
of the network, as distance is, and stays. The caps were not what held reading back: the mean link carried 61
of 200 Mbps, and validator 2 read 10 to 23 Mbps both before and after they lifted. CUBIC gets about 2 Mbps from a
connection with that loss over 100 ms, and retrieval keeps closing its connections. The model ends in the same
place, with 5,081 slots at that validator against 5,681. The caps do lift: in the `third-slow` runs a validator read over 300 Mbps while settling.

In `crowd-16` repeats made the log three times as long. With no caps and no loss, validator 9 still read under 30 Mbps
for a minute of settling. We did not find out why.

## What the fixes since 0.1 cost

`storage/laggard-16` missed its read share once at d188a71, on a saturated machine: 0.742, for a bound of 0.75. So
we ran its first 162 s at 0.1 and at 282356f, in turn, on an idle machine of 32 cores with the model's links.

| | the laggard's share of its link | p50, ms | p99, ms | processor of the whole run, s |
| --- | --- | --- | --- | --- |
| 84a566a | 0.802, 0.750, 0.738 | 699, 695, 687 | 943, 939, 927 | 1,768, 1,691, 1,740 |
| 282356f | 0.758, 0.779, 0.889 | 703, 699, 691 | 943, 947, 943 | 1,799, 1,789, 1,791 |

The share is no worse than it was, but the bound lies within the spread of single runs: 0.1 missed it twice here. The
validators and the lab together use about 3% more processor.

## What it suggests

**For receipts and failover.** Most of the waiting is here. From batching to acks, no mean exceeds 1.8 s.

- Failover turns a slow cluster into a collapse. Pinned gateways saved 57,767 tx/s in the drop, and default ones 22,087.
  In `lost-home-16` two thirds of the load of healthy members left home, and the hubs did not come back.
- A repeat is dispersed and downloaded again, so failover also feeds the overload: `real-tidewater-128` logged 49 million
  transactions for 27 million. Mend failover first, or the links will be tuned for a load that should not exist.
- Clients received 21 bytes for each transaction when pinned, 446 with failover, and 1,591 in `crowd-16`. The
  outside clients at 128 received 43 KB.

**For sharing a link.** Measure it with pinned gateways too, since they do not pass either.

- Pinned, the fast members' p99 was 17.5 s in the drop, and the slow members' 1.7 s. A batch needs one slow vote, and
  download took 3.7 of the slow downlinks' 10 Mbps, of which 1.2 was useful.
- Loss alone stops reading: 60 of 100 Mbps on average with 0.2%, and 17 at the worst validator with 0.5%.
- Apart from the stopped validators of `lost-home-16`, every reconnect during a load was a bulk connection. Even on the good day one validator made 10.
- Waste is 14 to 33% of the download, but the larger loss is capacity that nobody uses. The four validators with readers in `real-tidewater-128`
  had downlinks of 490 Mbps on average, and received 220.
