# The release against earlier ones

Three comparisons were planned for release 0.4.0. One is sound, one was spoiled by the host, and one was not run.

- **The change to shards made no difference beyond the spread of `shards-32`.** Each side missed the payee's bound in one run of three.
- **The runs against 0.3.0 do not show which release is faster on a sound machine.** The host took 38 to 60% of the processors in eleven runs of twelve, and all twelve missed a bound.
- **The first version, 84a566a7, was not timed against this release.**

The five promises held in all eighteen runs, and no payment was left unsaved.

## Method

Release builds of two commits took turns on a fresh virtual machine of 32 cores (AMD EPYC), the older first, three times each. Each comparison had a machine of its own. No run was a warm-up, and none is left out. Each commit ran under its own lab and read its own copy of the scenario, and the copies are identical.

```sh
cargo build --release --locked -p tidelog -p tidelog-lab
target/release/tidelog-lab run scenarios/mirrors/shards-32.toml --links kernel --data /dev/shm --out out
```

Both builds of the second comparison had `CARGO_PROFILE_RELEASE_DEBUG=0`, which leaves out the line tables.

Times are in ms, and bold figures miss their bound. A figure with a bound is over that bound's window, and the others are over the whole load. *Stolen* is the share of the processors that the host gave to other tenants during the load, and a run with over 10% says little. *Cores* is the machine's busy share less the stolen one, times 32, so it includes the lab. Each cell has its runs in order.

## The change to shards: `mirrors/shards-32`

[The change](../decisions/reading/shards-at-2-kb.md) is 23d9f9d4. The later commit also has changes to the gateway's choice of lanes and to the processor's costs, so this does not measure it alone.

| | d636ca5b | 6bb2c04e | bound |
| --- | --- | --- | --- |
| stolen, % | 0, 2.7, 0 | 0.5, 0.4, 1.4 | |
| the payee's p99, from 10 s | 1,743, **2,095**, 1,879 | **2,175**, 1,567, 1,999 | 2,000 |
| p99 of saving, from 10 s | 627, 831, 623 | 635, 779, 651 | 900 |
| the payee's p99 | 2,607, 2,319, 2,031 | 2,879, 2,671, 2,495 | |
| saved a second | 40,792, 40,798, 40,796 | 40,795, 40,800, 40,788 | |
| p50 of saving | 481, 509, 477 | 491, 489, 491 | |
| p99 of saving | 967, 1,047, 903 | 991, 1,031, 967 | |
| longest wait | 2,153, 2,285, 1,994 | 2,148, 2,227, 2,067 | |
| cores | 24.9, 24.0, 24.0 | 24.1, 24.0, 24.1 | |

In both rows that have a bound, the later commit's median lies inside the earlier one's range. With the first ten seconds included, the payee's p99 was higher in each pair, by 270 to 460 ms, though the ranges overlap. Its cause was not traced.

## Against 0.3.0, on a host that took the processors away

The older commit is release 0.3.0, and 213b437f has the code of 0.4.0. The files ask both for 41,000 payments a second. Release 0.4.0 seals them, which [adds 22% to their bytes](spreading-and-sealing-against-0.3.0.md). In every run the lab reported the stolen time as a bottleneck. The cores show what the host left, and not what a release needs.

### `main-job/good-day-32`

| | c7995528 | 213b437f | bound |
| --- | --- | --- | --- |
| stolen, % | 60, 49, 45 | 47, 48, 42 | |
| saved a second | **25,578**, **33,541**, **37,287** | 40,950, 41,226, 40,770 | 40,500 |
| p50 | **19,711**, **2,495**, **2,223** | **2,479**, **2,927**, **2,351** | 520 |
| p99 | **75,775**, **43,007**, **23,679** | **4,863**, **7,135**, **4,255** | 750 |
| the worst firm's p99 | **76,287**, **43,459**, **23,807** | **5,279**, **7,519**, **4,959** | 900 |
| longest wait | 76,314, 43,459, 23,841 | 5,775, 7,823, 5,448 | |
| the payee's p99 | **75,775**, **43,263**, **23,807** | **7,903**, **15,551**, **7,103** | 1,300 |
| cores | 7.6, 10.4, 11.8 | 12.6, 12.2, 13.9 | |
| the largest validator's memory, MB | 353, 312, 342 | 436, 556, 385 | |

### `main-job/drop-32`

| | c7995528 | 213b437f | bound |
| --- | --- | --- | --- |
| stolen, % | 53, 48, 44 | 54, 8, 39 | |
| saved a second in the drop | **30,029**, **37,429**, **37,290** | **37,675**, 40,856, 40,269 | 40,000 |
| p50 | 11,071, 3,327, 3,183 | 4,639, 667, 2,783 | |
| p99 | **70,655**, **42,751**, **40,191** | **23,807**, **2,399**, **7,231** | 2,000 |
| longest wait | **72,753**, **43,638**, **41,576** | **24,633**, 3,376, **9,042** | 3,500 |
| p99 in the drop | **67,583**, **43,263**, **40,959** | **24,063**, 915, **6,623** | 1,500 |
| a slow firm's p99 in the drop | **11,903**, **11,007**, **8,831** | **10,815**, 1,111, **6,911** | 2,000 |
| the payee's p99 | **72,191**, **42,751**, **40,703** | **49,663**, 2,991, **7,775** | 3,000 |
| cores | 9.5, 11.2, 12.4 | 10.7, 21.1, 15.2 | |
| the largest validator's memory, MB | 366, 390, 411 | 505, 348, 412 | |

The run with 8% stolen lost over 10% in 20 of its 100 seconds, so it is not sound either.

Starved of processors, 0.4.0 kept up with the load in five runs of six and 0.3.0 in none, and its p99 was lower in every pair. That is a hint and no measured gain: the theft was not controlled, and 0.4.0 lost less to it in five pairs of six. [The last sound comparison](spreading-and-sealing-against-0.3.0.md) is of an earlier commit, and this one should be repeated on a quiet host.

## Against the first version: not run

There was no time left for 84a566a7 on `speed/third-slow-16` and `speed/steady-16`. Both files are unchanged since that commit. Whoever runs them should use `--links user` on both sides. That commit's kernel links need `netem` for distance and run with no delays without it, while today's have a delay line of their own.
