# A crowded machine

`crowd-128` runs 128 validators on one machine, with a quarter of a core for each and nothing set aside
for the lab. The load is light, 3,000 tx/s, but a batch costs every validator a signature and a sync
however small it is. Short of processors, the lanes went on sealing their 200 batches a second, and
agreement never caught up.

The fix is in `lane/cadence.rs`, rule D4 of [the protocol](../../../docs/internals/protocol.md). The time between two
batches grows with round trips beyond 400 ms, and by whatever the oldest unordered batch has waited
beyond 2.5 s. The same commit made the wait for a leader grow faster with n, so the two are measured
together. **With disks in memory that ended the collapse, but passed only one run of two. On a real disk,
which all 128 shared, it still failed.** [A later commit](#with-the-relay) also passed one run of two
in memory, and failed on the disk.

## How it was measured

| version | commit |
| --- | --- |
| before | `37d38bb9b386463faceb81d3c4bea8c497941412` |
| after | `376d3fda724c5c5fd84690137a2dfc58ea782279`, the next commit |

The two ran in turn, three times each, on a fresh virtual machine with 32 cores (AMD EPYC), with links
shaped in user space. The second round used the machine's disk, by leaving out `--data`. The scenario
was a copy with `settle_seconds` cut from 120 to 40.

```console
$ cargo build --release --bin tidelog --bin tidelog-lab
$ target/release/tidelog-lab run scenarios/scale/crowd-128.toml --out out/crowd --data /dev/shm
```

## Every run

Misses are in bold. *Leaders passed over* counts that line in the logs of all validators together.

| | bound | before 1 | before 3 | after 1 | after 3 | before 2 | after 2 |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: |
| disks | | memory | memory | memory | memory | ext4 | ext4 |
| `saved_tx_per_s`, 15-60 s | ≥ 2,900 | **2,557** | **2,668** | 3,003 | 3,028 | **2,502** | **2,438** |
| `saved_p99_ms`, 15-60 s | ≤ 5,000 | **22,911** | **28,671** | 4,927 | **5,727** | **24,831** | **19,199** |
| `rss_mb` | ≤ 256 | 141 | 143 | 127 | 124 | 132 | 130 |
| `saved_p50_ms` | | 12,415 | 14,079 | 3,007 | 3,103 | 14,271 | 7,007 |
| `longest_stall_ms` | | 6,490 | 7,100 | 1,560 | 2,550 | 6,300 | 6,180 |
| `cpu_cores`, busiest validator | | 0.255 | 0.278 | 0.244 | 0.252 | 0.231 | 0.217 |
| machine busy, 10-60 s, % | | 93-99 | 89-99 | 92-98 | 94-99 | 82-87 | 82-85 |
| links late at worst, ms | | 872 | 830 | 404 | 635 | 1,918 | 1,067 |
| leaders passed over | | 769 | 898 | 149 | 419 | 436 | 557 |
| all caught up within, s | 40 | 20 | 27 | 5 | 5 | **not** | 15 |

Every transaction was saved in the end, and the four promises of safety held in every run.

## A reading of the figures

- **The lanes settle at saturation, not below it.** They slow down only once the order is late, so the
  machine stays full and the median stays at 3 s, which leaves little room under the bound. The way to
  a margin is less work for each batch, which [a relay of whole batches](../reading/chunks-or-whole-batches.md)
  brought later.
- **The lab starves too.** It marked its own links as late in all six runs. So these latencies say
  how Tidelog behaves on an overloaded machine, and nothing about 128 machines.
- **On the real disk the cores were not full**, and slowing the lanes halved the median but saved no
  more. The syncs of 128 validators queueing at one disk are the likely cause. That was not isolated,
  it rests on one run of each version, and the machine waited for its host in just those two runs: 73 and
  93 core-seconds, against 5 to 24 in the others.

## With the relay

Commit `db97f0b` was run the same way on another such machine, with no other version in between. That
machine's host was busy with other work, to a different degree in each run.

| | bound | run 1 | run 3 | run 2 |
| --- | --- | ---: | ---: | ---: |
| disks | | memory | memory | ext4 |
| waited for the host, core-seconds | | 394 | 34 | 207 |
| `saved_tx_per_s`, 15-60 s | ≥ 2,900 | **2,304** | 3,012 | **1,803** |
| `saved_p99_ms`, 15-60 s | ≤ 5,000 | **21,119** | 2,255 | **35,327** |
| `rss_mb` | ≤ 256 | 146 | 116 | 131 |
| `saved_p50_ms` | | 5,151 | 1,407 | 15,359 |
| `longest_stall_ms` | | 5,000 | 1,150 | 10,310 |
| `cpu_cores`, busiest validator | | 0.230 | 0.295 | 0.212 |
| machine busy, 10-60 s, % | | 94-99 | 83-92 | 75-97 |
| links late at worst, ms | | 475 | 56 | 758 |
| leaders passed over | | 962 | 0 | 1,944 |
| all caught up within, s | 40 | 29 | 4 | 23 |

The five promises held in all three. The quietest run passed with room to spare, but used 85% of the
machine. In run 1 the host withheld about an eighth of the cores' time, which is the likely reason why
the log fell behind again. **So slowing the lanes does not prevent every collapse.** The scenario needs
nearly all of 32 cores, and no run here passed on a real disk.

## Where the time goes

Two more runs of db97f0b, on an idle Xeon of 32 cores: with disks in memory it passed with a p99 of 2,095 ms and the
machine 77% busy, and on one ext4 disk it missed with 9,279 ms. `perf` over 16 validators in the first showed 60% of
their time on the ordering thread and 31% on the network's. By kind it was 32% BLS arithmetic, 29% the kernel, 6%
Ed25519 and 3% SHA-256. So what is left is the fixed cost of a batch: a vote to sign, and three packets for each peer.
