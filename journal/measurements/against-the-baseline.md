# Against the baseline

[The baseline](baseline.md) was run once for each scenario, and the changes after it were measured on
whatever machines were free. Such figures cannot tell a gain from a quiet hour. So the two versions
were run in turn on one idle machine, three times each.

**With a third of the links slow, the tuned version saves nine times as much. On a good day it answers
in a third of the time, and pays with three quarters more processor.** It passed six runs of six, and
the baseline none. The five promises held in all twelve.

## How it was measured

| version | commit |
| --- | --- |
| baseline | `1fb5902755484c123f43de9360494133e4676785` |
| tuned | `78b1fedc055dcc4ff7d0d56c731c62c81aff404e` |

All 16 validators, their clients and the lab shared a fresh virtual machine with 32 cores (AMD EPYC).
Disks were in memory, and links were shaped in user space. The scenario files and their seed were the
same for both. No run was a warm-up, none is left out, and in none did the lab mark itself or the
machine as a bottleneck. In each checkout in turn:

```console
$ cargo build --release --bin tidelog --bin tidelog-lab
$ target/release/tidelog-lab run scenarios/speed/third-slow-16.toml --out out/slow --data /dev/shm
$ target/release/tidelog-lab run scenarios/speed/steady-16.toml --out out/steady --data /dev/shm
```

A figure with a bound is over that expectation's window, and the others are over the whole load.
Misses are in bold.

## `third-slow-16`

| metric | bound | baseline 1 | 2 | 3 | tuned 1 | 2 | 3 |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: |
| `saved_tx_per_s`, payments | ≥ 57,000 | **6,316** | **6,295** | **7,243** | 59,510 | 59,523 | 59,596 |
| `saved_p99_ms`, payments | ≤ 3,000 | **90,111** | **88,575** | **82,943** | 1,607 | 1,607 | 1,567 |
| `worst_node_p99_ms`, pinned | ≤ 6,000 | **60,671** | **60,671** | **59,903** | 1,887 | 1,823 | 1,783 |
| `lag_seconds`, fast nodes | ≤ 5 | 0 | 1 | 0 | 0.977 | 0.839 | 1.54 |
| `longest_stall_ms` | ≤ 4,000 | **4,940** | **6,190** | 3,840 | 370 | 270 | 500 |
| `saved_p50_ms`, all loads | | 39,423 | 40,191 | 39,679 | 1,055 | 1,047 | 1,039 |
| `saved_p99_ms`, all loads | | 87,551 | 86,527 | 81,919 | 2,959 | 2,655 | 2,799 |
| `repeated_share` | | 0.054 | 0.062 | 0.040 | 0 | 0 | 0 |
| `rss_mb` | | 509 | 541 | 557 | 277 | 263 | 321 |
| `cpu_cores` | | 0.387 | 0.327 | 0.349 | 0.562 | 0.609 | 0.607 |
| all caught up within, s | | 22 | 22 | 22 | 10 | 10 | 11 |

## `steady-16`

| metric | bound | baseline 1 | 2 | 3 | tuned 1 | 2 | 3 |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: |
| `saved_tx_per_s` | ≥ 49,000 | 50,160 | 50,117 | 49,980 | 49,873 | 49,894 | 49,918 |
| `saved_p50_ms` | ≤ 1,000 | **2,447** | **2,431** | **2,447** | 763 | 759 | 771 |
| `saved_p99_ms` | ≤ 1,600 | **3,199** | **3,151** | **3,167** | 995 | 1,003 | 1,011 |
| `readable_p99_ms` | ≤ 2,500 | **3,183** | **3,071** | **3,119** | 1,239 | 1,247 | 1,263 |
| `current_reads_answered` | ≥ 0.99 | 1 | 1 | 1 | 1 | 1 | 1 |
| `repeated_share` | ≤ 0.0001 | 0.000001 | 0.000003 | 0.000001 | 0 | 0 | 0 |
| `rss_mb` | ≤ 512 | 245 | 245 | 249 | 182 | 178 | 172 |
| `cpu_cores` | ≤ 1 | 0.349 | 0.363 | 0.354 | 0.601 | 0.625 | 0.627 |

## What got worse, and what this does not show

- **Processor.** On a good day the busiest validator takes 0.63 of a core where it took 0.35. More
  batches and more blocks are the likely cause. No profile was taken.
- **Lag.** The fast nodes of `third-slow-16` end the slow minute about a second behind, where they were
  mostly level. They also have nine times as much to read.
- **The tail after the drop.** The bound on latency starts 10 s after the links slow down. Over the
  whole load the p99 is 2.7 to 3.0 s and not 1.6 s.
- **Causes.** This is the sum of all changes, those to the client and the lab among them, since each
  version ran under its own lab. [Led views](../decisions/agreement/led-views.md), [receipts](../decisions/reading/receipts.md) and the pacing of
  [dispersal](../decisions/network/pacing-dispersal.md) and [retrieval](../decisions/network/pacing-retrieval.md) take them one at a time.
- **Later commits.** `db97f0b` took the steering by peers' load out of retrieval again, because it hurt
  in other scenarios. These figures are from before that, and `lag_seconds` is the likeliest to differ.
  The current ones are in [the results of that time](results-before-gateways.md).
