# The release against earlier ones

Three comparisons were made for release 0.4.0. Two are sound, and one was spoiled by the host.

- **The change to shards made no difference beyond the spread of `shards-32`.** Each side missed the payee's bound in one run of three.
- **The runs against 0.3.0 do not show which release is faster on a sound machine.** The host took 38 to 60% of the processors in eleven runs of twelve, and all twelve missed a bound.
- **Against the first version, on `third-slow-16`, the p50 is 24% lower and the p99 in the drop 9% lower.** The longest stall is 2.8 times as long, and a run takes 38% more processor time.

The five promises held in all twenty-four runs, and no payment was left unsaved.

## Method

Release builds of two commits took turns on a fresh virtual machine of 32 cores (AMD EPYC), the older first, three times each. Each comparison had a machine of its own. No run was a warm-up, and none is left out. Each commit ran under its own lab and read its own copy of the scenario, and the copies are identical.

```sh
cargo build --release --locked -p tidelog -p tidelog-lab
target/release/tidelog-lab run scenarios/mirrors/shards-32.toml --links kernel --data /dev/shm --out out
```

The builds of the second and third comparisons had `CARGO_PROFILE_RELEASE_DEBUG=0`, which leaves out the line tables.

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

## Against the first version: `speed/third-slow-16`

The first version is 84a566a7, and a622ee27 is release 0.4.0. Six of 16 validators drop from 200 to 10 Mbps from 20 to 80 s, under 60,600 transactions a second.

```sh
CARGO_PROFILE_RELEASE_DEBUG=0 cargo build --release --locked --bin tidelog --bin tidelog-lab
target/release/tidelog-lab run scenarios/speed/third-slow-16.toml --links user --data /dev/shm --out "$(mktemp -d)/out"
```

Both sides used `--links user`, because the first version's kernel links need `netem` for distance and run with no delays without it. Here the stolen share is from `/proc/stat` before and after the lab's whole run. The processor time is the host's count for the whole machine over the same span, so it includes the lab.

| | 84a566a7 | a622ee27 | bound |
| --- | --- | --- | --- |
| stolen, % | 0.0, 0.0, 0.0 | 0.0, 0.1, 0.7 | |
| payments saved a second, 20-80 s | 59,731, 59,830, 59,613 | 59,417, 59,438, 59,476 | 57,000 |
| their p99, 30-80 s | 1,639, 1,639, 1,623 | 1,479, 1,495, 1,503 | 3,000 |
| the worst slow validator's p99, 30-80 s | 1,879, 1,839, 1,823 | 1,607, 1,631, 1,671 | 6,000 |
| the fast validators' lag, until 80 s | 1,120, 574, 935 | 542, 430, 417 | 5,000 |
| longest stall, from 5 s | 350, 370, 450 | 760, 1,520, 1,020 | 4,000 |
| saved a second | 60,042, 60,034, 60,024 | 60,268, 60,271, 60,264 | |
| p50 | 1,079, 1,055, 1,071 | 803, 811, 839 | |
| p99 | 2,783, 2,767, 2,655 | 2,767, 3,071, 2,847 | |
| processor time, s | 1,305, 1,172, 1,152 | 1,613, 1,604, 1,615 | |

All six runs met every bound, and the lab reported no bottleneck. By the medians:

- **Better, with ranges apart:** the p50 by 24%, the p99 in the drop by 9%, the worst slow validator's by 11%, and the lag by half.
- **Worse, with ranges apart:** the longest stall, 1,020 against 370 ms, the processor time by 38%, and the rate in the drop by 0.5%. The causes were not traced.
- **No better:** the p99 of the whole load, 2,847 against 2,767 ms, with ranges that overlap.

Each commit ran under its own lab, with its own model of the links, so the differences are not the validators' alone. The load is fixed, so these runs do not show either version's capacity. `speed/steady-16` was not run.
