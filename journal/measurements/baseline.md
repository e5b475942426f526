# The baseline

The plain design, measured before any work on speed, so that each later change has something to beat.
**It is safe and slow:** the five promises held in all six speed scenarios, and every scenario failed.
Of 28 expectations, 11 were met.

| commit | what it is |
| --- | --- |
| `458a11c29c25ca1e7ae13db48e64b7608f2db05f` | the first whole log on real processes |
| `1fb5902755484c123f43de9360494133e4676785` | the baseline: the first lab that runs every speed scenario, measured here |

## What was measured

- Agreement has asynchronous views only, and works on one block at a time (W = 1).
- Receipts are compact only, so a client waits until its batch has been downloaded and checkpointed.
- A lane has one batch in flight, of up to 2 MB. It is offered to everybody, at a fixed interval
  (no oftener than every 80 ms at 16 validators), and again after 2 s to those who have not voted.
- Retrieval has a fixed window: 8 MiB may be asked for at once, whatever the link.

All 16 validators, their clients and the lab shared one otherwise idle virtual machine with 32 cores
(AMD EPYC). Disks were in memory, so a sync cost nothing, and links were shaped in user space.

```console
$ git checkout baseline && cargo build --release
$ target/release/tidelog-lab run scenarios/speed/steady-16.toml --out out/steady-16 --data /dev/shm
```

**Each scenario was run once**, so the spread of these figures is not known. In no run did the lab
mark itself or the machine as a bottleneck.

## Expectations

| scenario | metric | window, s | bound | measured | |
| --- | --- | --- | --- | ---: | --- |
| `steady-16` | `saved_tx_per_s` | 10-70 | ≥ 49,000 | 49,832 | met |
| | `saved_p50_ms` | 10-70 | ≤ 1,000 | 2,479 | **missed** |
| | `saved_p99_ms` | 10-70 | ≤ 1,600 | 3,247 | **missed** |
| | `readable_p99_ms` | 10-70 | ≤ 2,500 | 3,327 | **missed** |
| | `current_reads_answered` | 10-70 | ≥ 0.99 | 1 | met |
| | `repeated_share` | 0-70 | ≤ 0.0001 | 0.000003 | met |
| | `rss_mb` | 0-70 | ≤ 512 | 235 | met |
| | `cpu_cores` | 10-70 | ≤ 1 | 0.393 | met |
| `liar-16` | `saved_tx_per_s` | 15-80 | ≥ 48,500 | 49,217 | met |
| | `saved_p99_ms` | 15-80 | ≤ 2,000 | 3,343 | **missed** |
| | `lag_seconds` | at 80 | ≤ 3 | 0.8 | met |
| | `invalid_batches_per_s` | 20-80 | ≥ 0.5 | 1.03 | met |
| `third-slow-16` | `saved_tx_per_s`, payments | 20-80 | ≥ 57,000 | 7,079 | **missed** |
| | `saved_p99_ms`, payments | 30-80 | ≤ 3,000 | 78,335 | **missed** |
| | `worst_node_p99_ms`, pinned | 30-80 | ≤ 6,000 | 59,903 | **missed** |
| | `lag_seconds`, fast nodes | at 80 | ≤ 5 | 0 | met |
| | `longest_stall_ms` | 5-110 | ≤ 4,000 | 4,820 | **missed** |
| `peers-16` | `saved_tx_per_s`, fast | 20-80 | ≥ 36,000 | 4,223 | **missed** |
| | `saved_p99_ms`, fast | 30-80 | ≤ 2,500 | 74,751 | **missed** |
| | `saved_tx_per_s`, slow | 20-80 | ≥ 6,000 | 2,720 | **missed** |
| `slower-than-the-log-16` | `saved_tx_per_s` | 10-90 | ≥ 58,200 | 5,550 | **missed** |
| | `saved_p99_ms` | 10-90 | ≤ 2,500 | 83,455 | **missed** |
| | `read_link_share` | 10-90 | ≥ 0.45 | 0.141 | **missed** |
| | `rss_mb` | 0-90 | ≤ 512 | 344 | met |
| `swinging-16` | `saved_tx_per_s`, payments | 10-120 | ≥ 98,000 | 66,051 | **missed** |
| | `saved_p99_ms`, payments | 10-120 | ≤ 2,500 | 76,799 | **missed** |
| | `worst_node_p99_ms`, pinned | 10-120 | ≤ 8,000 | 57,087 | **missed** |
| | `repeated_share` | 0-120 | ≤ 0.01 | 0.00727 | met |

## Promises

| scenario | five promises | saved, all that was offered | receipts found in the log | current reads answered | all caught up within |
| --- | --- | ---: | ---: | ---: | ---: |
| `steady-16` | held | 3,496,695 | 100% | 323 of 323 | 2 s |
| `liar-16` | held | 3,996,701 | 100% | 15 of 15 | 2 s |
| `third-slow-16` | held | 6,662,326 | 100% | 7 of 16 | 24 s |
| `peers-16` | held | 6,596,204 | 100% | 6 of 16 | 18 s |
| `slower-than-the-log-16` | held | 5,397,163 | 100% | 9 of 16 | 31 s |
| `swinging-16` | held | 12,039,025 | 89% | 10 of 16 | 46 s |

Two checks were thinner than the rest. In `swinging-16` the lab could match only 89% of the receipts
against the log, and 70% after settling; [a long log is audited by sample](../../docs/internals/lab.md#promises).
And in the last four rows, `no_stale_reads` rests on ten answers or fewer.

## A reading of the figures

These are likely causes. No experiment here isolates any of them.

- **`steady-16`.** Throughput, memory and processor are all comfortable, so the 2.5 s are probably round
  trips: an asynchronous view for each block, one block at a time, and then a download and a checkpoint.
  A transaction is saved hardly sooner than it is readable (p99 of 3.2 s against 3.3 s).
- **`liar-16`.** The liar told 32,525 lies, and the lane quota let 80 invalid batches into the log. The
  p99 is within 0.1 s of the good day's, so the miss looks like that of `steady-16` and not the liar's work.
- **`third-slow-16`.** The fast nodes had no lag at 80 s, so it seems that little was being ordered.
  Every quorum needs a slow node, whose 10 Mbps are offered 20 Mbps of chunks and a retrieval window
  that takes almost 7 s to drain. Over the whole load, 5.7% of transactions were repeated, probably by
  clients that moved on, and memory peaked at 529 MB; this scenario bounds neither.
- **`peers-16`.** The same collapse with no distance and no failover, which points at the slow links
  and away from round trips and retries. Clients of fast nodes got 11% of what they offered and those
  of slow nodes 12%: everybody goes at the pace of the slow.
- **`slower-than-the-log-16`.** A compact receipt waits for downloads, so this scenario cannot pass with
  them. But the worst node read only 7 Mbps where about 25 should be free, so much of the link is
  probably wasted too: the window is 1.3 s of a downlink that queues 100 ms.
- **`swinging-16`.** Probably both of the above in turn, as links dip: the worst node ended 106 s behind,
  and a busy lane with one batch in flight waits for the slowest of its quorum each time. Memory peaked
  at 543 MB, which this scenario does not bound.
