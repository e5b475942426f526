# Results from before the lab had real gateways

These figures are superseded by [today's](../../docs/performance.md). They leave out the gateway, and so are kinder than what an application saw.

Every figure here is from `tidelog-lab`, on real validator processes, with every receipt verified and the five
promises checked. The reports and plots are in `docs/results` of commit 190bdfcc, in folders that are named by
commit. db97f0b is the last of release 0.1 that changes behaviour.

**Conditions,** unless a table says otherwise: virtual machines of 8 cores with real ext4 disks, whose processors differ
by up to a factor of two. Links are shaped in user space: each validator's rate each way, four regions with round trips
up to 328 ms, and the scenario's traces and events. Clients are not shaped, apart from `remote` ones. Transactions are 250
bytes. A figure is over the window and load of the scenario's first expectation on it, and otherwise over the whole run.
Those windows leave out each run's first seconds, and in `third-slow-128` the first 10 s of the drop: over that whole run the
p99 is 3,743 ms. Each `report.json` has the whole run's figures at its top level. These reports also call a promise held when it
met no case, which later ones call untested.
Most reports from 32 machines note that some links ran late, by up to a second at worst. That only adds to latency.

[Another page](costs-of-the-bug-fixes.md) has what the bug fixes since 77a5a8b cost, and what an upgrade takes.

## With gateways behind their members' links

Here the clients are shaped too, and the figures are over the whole run.

### 128 validators, at e9e5586

One run each, on 32 machines with the model's links. **Seven of the machines lost 10 to 23% of their processor time to other tenants.**
The lab's links then stall, which a validator takes for a queue. The worst readers of `readers-128` and `third-slow-128` were on two of them.

| scenario | saved tx/s | p50 ms | p99 ms | missed |
| --- | --- | --- | --- | --- |
| real-tidewater-128 | 148,969 | 1,263 | 2,895 | p99 2,911 (≤ 2,000), and 3,039 from outside (≤ 2,500), in a run in which one leader failed; validator 41 read 198 Mbps (≥ 280); readable in 12.9 s (≤ 8); current reads 0.17 (≥ 0.7) |
| real-third-slow-128 | 148,744 | 1,367 | 3,647 | 13 reconnects (≤ 10) |
| the same, with `--links real`¹ | 148,267 | 1,791 | 4,703 | the fast members' p99 2,575 (≤ 2,500); the worst slow member's 17,023 (≤ 5,000); read share 0.645 (≥ 0.7); 12 reconnects |
| readers-128 | 147,854 | 1,175 | 1,863 | readable in 9.9 s (≤ 3.5); current reads 0.52 (≥ 0.95); read share 0.717 (≥ 0.8) |
| third-slow-128, with free clients | 152,988 | 1,439 | 2,783 | read share 0.653 (≥ 0.7) |
| liars-128 | 148,478 | 2,303 | 5,631 | nothing |
| 450,000 offered² | 437,443 | 1,599 | 2,767 | p99 (≤ 2,500) |
| 600,000 offered² | 585,466 | 1,719 | 3,167 | p99 (≤ 2,500) |
| 1,000,000 offered, with free clients² | 953,233 | 2,047 | 7,167 | p99 (≤ 2,500) |

¹ 128 machines of 4 cores, with packets of 1,500 bytes. It was built before d6d07b6, which changed the choice of leaders.
² With 8 s to settle. Everything was saved, but the validators had not read it, so these miss `all_committed` by construction.

We then replaced those seven machines, and ran two of the files once more:

| scenario | saved tx/s | p50 ms | p99 ms | missed |
| --- | --- | --- | --- | --- |
| readers-128 | 148,179 | 1,127 | 1,655 | read share 0.783 (≥ 0.8) |
| third-slow-128 | 152,974 | 1,447 | 3,055 | nothing; its read share was 0.755 |

**Against the baseline,** in turn on the same machines, for the first 50 s of `real-tidewater-128`:

| | saved tx/s | p50 ms | p99 ms | in the log twice |
| --- | --- | --- | --- | --- |
| c957d34 | 114,588 / 113,772 / 114,588 | 7,167 / 7,263 / 7,199 | over 12% were still unsaved 5 s after the end | 50 / 52 / 51% |
| e9e5586 | 146,545 / 146,235 / 146,399 | 1,239 / 1,239 / 1,287 | 2,031 / 2,207 / 2,143 | under 0.5% |

### 16 validators, at 0086b57

Three runs in a row, with kernel links, on one idle machine of 32 cores. The reports were not kept.

| scenario | p50 ms | p99 ms | missed |
| --- | --- | --- | --- |
| third-slow-deep-16 | 999 / 1,003 / 1,011 | 2,655 / 2,959 / 2,815 | nothing |
| third-slow-shallow-16 | 1,011 / 1,011 / 1,039 | 2,655 / 2,447 / 3,023 | nothing |
| lossy-16 | 791 / 783 / 787 | 1,223 / 1,199 / 1,207 | nothing |
| crowd-16 | 1,111 / 1,079 / 1,087 | 1,927 / 1,671 / 1,695 | nothing |
| lost-home-16 | 1,019 / 1,031 / 1,039 | 2,831 / 3,647 / 2,095 | in the second, the longest wait 7,408 (≤ 7,000) |
| junk-16 | 603 / 599 / 599 | 907 / 891 / 895 | nothing |
| leaders-16 | 1,071 / 1,031 / 923 | 3,119 / 3,199 / 3,023 | nothing |
| false-reports-16 | 1,263 / 1,279 / 1,319 | 2,687 / 2,143 / 3,167 | in the third, p99 3,215 (≤ 3,000) and readable in 5,759 (≤ 5,000) |

With the model's links, `steady-16`, `swinging-16`, `third-slow-16`, `liar-16`, `laggard-16` and `nobody-keeps-up-16` each ran once and passed.

### The baseline

[The journal](baseline-0.2.md) has every miss, and the five scenarios of [scenarios/real](../../scenarios/real), which all failed.

| scenario | commit | machines | saved tx/s | p50 ms | p99 ms | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| real-tidewater-128 | c957d34 | 32 | 139,430 | 7,647 | 57,599 | promises held; **missed** 9 of 11 expectations |
| real-third-slow-128 | c957d34 | 32 | 145,653 | 2,351 | 44,287 | promises held; **missed** all 7 expectations |

## At the consortium's size

| scenario | commit | machines | saved tx/s | p50 ms | p99 ms | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| tidewater-128 | db97f0b | 32 | 150,031 | 1,519 | 2,111 | passed |
| third-slow-128 | db97f0b | 32 | 150,093 | 1,647 | 2,159 | **missed** `read_link_share` 0.617 (≥ 0.7) |
| liar-and-peak-128 | db97f0b | 32 | 149,789 | 1,191 | 1,663 | passed |
| twice-tidewater-128 | db97f0b | 32 | 300,764 | 1,503 | 2,143 | passed |
| four-times-tidewater-128 | db97f0b | 32 | 601,306 | 1,519 | 2,271 | passed |
| laggard-32 | b61a25f | 16 | 150,014 | 755 | 999 | passed |

- **The miss.** `third-slow-128` saves its whole load in time, but its fast validators read the log at less than 0.7 of
  their links. No variant of retrieval reached that. In the best, the uplinks of the two best-placed regions were full
  while the others were half idle. [The journal](../decisions/network/pacing-retrieval.md) has every variant.
- The runs at twice and four times the load lasted only 60 and 45 s, and no higher load was tried. They show saving, not
  reading: at 600,000 tx/s the log grows faster than any of the links.
- The 128 validators ran four to a machine. The brief allows 1,000 machines, and 32 were enough.
- In `liar-and-peak-128` the lane quota stops most of the liar's 500 batches a second, and about one a second reaches the
  log. What checking them all costs comes from `liar-without-quota-16`, where all 500 do, and from
  [the benchmark](../decisions/agreement/code-and-signatures.md): a third of a core for 500 of 150 KB at n = 128.
- The laggard was cut off for 20 minutes, read its 45 GB backlog at 0.90 of its link, and never used more than 354 MB
  of memory. It ran once, before the fixes to retrieval that an independent review and the simulator asked for. Its
  checker found 99% of 306 million receipts in the log as it grew, and read 5% of the slots again at the end.
- On the swinging links every validator falls behind in *reading*, even those whose links are faster than the log: by 70 to
  161 s at the end of `tidewater-128`. They answered no current read, so that run does not test that promise.

The same scenarios on the way there. [The journal](../decisions/agreement/led-views.md) says what was changed. The runs without
settling could not finish saving or catching up, so they miss `all_committed` by construction. Those of dc94739, 06d8ae9
and e3bf10e were built just before those commits were rebased, and the short ones had their disks in memory.

| scenario | commit | length | saved tx/s | p50 ms | p99 ms | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| tidewater-128 | f0c5436 | whole | 149,914 | 1,487 | 2,095 | passed |
| third-slow-128 | f0c5436 | whole | 149,834 | 1,607 | 2,159 | **missed** `read_link_share` 0.314 (≥ 0.7) |
| third-slow-128 | e3bf10e | 65 s, no settling | 149,760 | 1,879 | 2,463 | **missed** `read_link_share` 0.596 (≥ 0.7), `all_committed` |
| third-slow-128 | 06d8ae9 | 65 s, no settling | 148,373 | 2,271 | 7,711 | **missed** `saved_p99_ms` 7,711 for payments (≤ 5,000), `worst_node_p99_ms` 42,751 for pinned (≤ 10,000), `read_link_share` 0.645 (≥ 0.7), `all_committed` |
| third-slow-128 | dc94739 | whole | 149,854 | 1,871 | 2,863 | **missed** `worst_node_p99_ms` 56,319 for pinned (≤ 10,000), `read_link_share` 0.603 (≥ 0.7) |
| liar-and-peak-128 | dc94739 | whole | 149,925 | 1,295 | 1,727 | passed |
| tidewater-128 | dc94739 | 60 s, no settling | 149,431 | 1,687 | 2,239 | **missed** `all_committed` |

## Speed, faults and storage

Each scenario three times in a row (the two long storage ones once), at db97f0b, on four machines.

| scenario | saved tx/s | p50 ms | p99 ms | verdict |
| --- | --- | --- | --- | --- |
| steady-16 | 49,927 / 49,972 / 49,958 | 771 / 767 / 767 | 1,003 / 1,003 / 1,003 | passed |
| swinging-16 | 100,226 / 99,992 / 99,789 | 1,247 / 1,279 / 1,311 | 1,775 / 1,895 / 1,951 | passed |
| third-slow-16 | 59,732 / 59,810 / 59,572 | 1,079 / 1,071 / 1,087 | 1,631 / 1,607 / 1,639 | passed |
| peers-16 | 37,314 / 37,272 / 37,312 | 413 / 419 / 415 | 595 / 583 / 563 | passed |
| slower-than-the-log-16 | 59,860 / 59,979 / 60,070 | 1,271 / 1,279 / 1,303 | 1,687 / 1,639 / 1,695 | passed |
| liar-16 | 49,917 / 49,939 / 49,939 | 787 / 791 / 779 | 1,047 / 1,087 / 1,031 | passed |
| smoke-4 | 1,998 / 1,999 / 1,997 | 102 / 101 / 101 | 409 / 138 / 139 | passed |
| chaos-16 | 19,971 / 19,979 / 19,975 | 887 / 875 / 855 | 4,287 / 4,159 / 4,191 | passed |
| byzantine-16 | 19,914 / 20,207 / 20,250 | 1,167 / 1,191 / 1,207 | 1,711 / 1,599 / 1,655 | passed |
| liar-without-quota-16 | 19,979 / 19,994 / 19,986 | 140 / 138 / 139 | 233 / 201 / 199 | passed |
| laggard-16 | 39,996 | 691 | 1,055 | passed |
| nobody-keeps-up-16 | 60,187 | 1,295 | 1,815 | passed |

Other traces, sizes and failures, from [scenarios/more](../../scenarios/more):

| scenario | saved tx/s | p50 ms | p99 ms | verdict |
| --- | --- | --- | --- | --- |
| peak-16 | 402,247 / 400,754 | 1,391 / 1,335 | 1,911 / 1,735 | passed |
| swinging-another-16 | 99,895 | 1,247 | 1,783 | passed |
| mixed-sizes-10 | 14,912 | 1,119 | 1,751 | passed |
| nearly-idle-16 | 0.467 | 599 | 815 | passed |
| leaders-die-16 | 79,408 | 1,311 | 3,967 | passed |

With led views switched off (`--led-views 0 --window 2`, at 376d3fd), all four fault scenarios kept every promise and
met every expectation. [Against the baseline](against-the-baseline.md) has old and new side by side.

### On one machine

The disks are in memory unless stated, and the machine was shared with other work except for `crowd-128`.

| scenario | commit | conditions | saved tx/s | p50 ms | p99 ms | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| crowd-128 | db97f0b | 32 cores | 3,018 | 1,223 | 2,095 | passed |
| crowd-128-on-disk | db97f0b | 32 cores, one ext4 disk | 2,976 | 3,263 | 9,279 | **missed** `saved_p99_ms` 9,279 (≤ 5,000) |
| laggard-16-one-machine | db97f0b | 12 cores | 39,990 | 683 | 915 | passed |
| laggard-16-one-machine | c266d98 | 12 cores | 39,989 | 715 | 1,019 | **missed** `read_link_share` 0.749 (≥ 0.75) |
| nobody-keeps-up-16-one-machine | c266d98 | 12 cores | 60,344 | 1,255 | 1,871 | passed |
| nobody-keeps-up-16-one-machine | db97f0b | 12 cores | 60,000 | 1,311 | 1,911 | passed |
| third-slow-16-kernel | db97f0b | kernel links, no delay | 59,678 | 257 | 691 | passed |
| peers-16-kernel | db97f0b | kernel links | 37,327 | 355 | 515 | passed |
| third-slow-16-kernel | d50fd30 | kernel links, no delay | 59,845 | 263 | 731 | passed |
| peers-16-kernel | d50fd30 | kernel links | 37,360 | 395 | 555 | passed |

**`crowd-128` needs 32 idle cores and `--data /dev/shm`.** With all 128 validators syncing to one disk it has never
passed, and in memory it failed when the host withheld an eighth of the processors.
[The journal](../decisions/agreement/a-crowded-machine.md) has nine more runs.

### The most that 16 links of 200 Mbps save

| offered tx/s | 400,000 | 450,000 | 500,000 |
| --- | --- | --- | --- |
| share of the 560,000 that dispersal to everybody allows | 71% | **80%** | 89% |
| p99 ms | see `peak-16` | 2,111 | 2,527 |

All that was offered was saved in each. The two higher loads ran once, with disks in memory. The links are the limit: at
500,000 the chunks for a bare quorum and one spare already take 116 of each uplink's 200 Mbps, and the best-placed
validators, who are in every quorum, get 158 Mbps of chunks. Measured, the links were 77 to 92% full and the
processors under half. Nobody reads the log live at these loads: it grows at 800 Mbps and more.

## What a validator costs

30,000 tx/s (a log of 60 Mbps) on links of 500 Mbps, at 8a0211a, one run each. Traffic is what a validator receives,
as a mean over one validator a machine. A write to a socket is at least one packet.

| n | machines | cores, mean | cores, most | memory MB, most | writes a second | votes, acks and proofs, Mbps | chunks, Mbps | retrieval, Mbps | p50 ms | p99 ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 16 | 4 | 0.33 | 0.47 | 109 | 833 | 0.68 | 10.0 | 49 | 663 | 899 |
| 64 | 8 | 0.31 | 0.53 | 159 | 1,067 | 1.06 | 3.4 | 61 | 867 | 1,247 |
| 128 | 32 | 0.40 | 0.65 | 221 | 1,300 | 1.08 | 2.0 | 77 | 1,087 | 1,599 |
| 256 | 32 | 0.46 | 0.59 | 293 | 1,453 | 1.14 | 1.4 | 98 | 1,751 | 3,135 |

**What breaks first beyond 128 is latency.** Costs stay nearly flat because the intervals between batches and between
blocks grow with n, and at 256 that alone takes the p99 past 2.5 s. Next is retrieval: a chunk shrinks with n and its
Merkle path grows, so reading a 60 Mbps log takes 98 Mbps at 256. After that, by arithmetic, an asynchronous view: its n
runners would cost each of 1,000 validators over 2 s of processor time. 1,000 validators have run only in
[the simulator](../../docs/internals/testing.md).

## The round before the last

The same runs at 8a0211a. Its retrieval steered readers to peers with room on their uplinks. That read less of the link
in three scenarios, and was taken out again.

| scenario | saved tx/s | p50 ms | p99 ms | verdict |
| --- | --- | --- | --- | --- |
| steady-16 | 49,917 / 49,908 / 49,946 | 763 / 755 / 767 | 987 / 979 / 1,003 | passed |
| swinging-16 | 100,347 / 100,122 / 100,043 | 1,311 / 1,319 / 1,303 | 1,991 / 1,935 / 1,863 | passed |
| third-slow-16 | 59,539 / 59,543 / 59,655 | 1,047 / 1,039 / 1,063 | 1,607 / 1,575 / 1,591 | passed |
| peers-16 | 37,268 / 37,368 / 37,309 | 413 / 419 / 409 | 575 / 571 / 555 | passed |
| slower-than-the-log-16 | 59,754 / 60,145 / 60,191 | 1,295 / 1,279 / 1,263 | 1,783 / 1,703 / 1,663 | passed / passed / **missed** `read_link_share` 0.448 (≥ 0.45) |
| liar-16 | 49,873 / 49,991 / 49,972 | 795 / 807 / 811 | 1,039 / 1,071 / 1,087 | passed |
| smoke-4 | 1,998 / 1,999 / 1,999 | 97 / 97 / 93 | 153 / 130 / 130 | passed |
| chaos-16 | 19,977 / 19,975 / 19,980 | 875 / 883 / 859 | 4,079 / 4,159 / 3,983 | passed |
| byzantine-16 | 20,247 / 20,210 / 19,999 | 1,239 / 1,175 / 1,351 | 3,087 / 2,431 / 2,239 | passed |
| liar-without-quota-16 | 19,984 / 19,981 / 19,959 | 126 / 125 / 130 | 182 / 182 / 192 | passed |
| peak-16 | 399,266 / 400,426 | 1,383 / 1,391 | 1,999 / 1,895 | passed |
| swinging-another-16 | 99,937 | 1,207 | 1,759 | passed |
| swinging-40 | 59,991 | 1,567 | 2,303 | passed |
| mixed-sizes-10 | 15,082 | 1,103 | 1,631 | passed |
| nearly-idle-16 | 0.467 | 607 | 823 | passed |
| leaders-die-16 | 80,021 | 1,247 | 3,871 | passed |
