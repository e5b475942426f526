# Where the time goes at 128 validators

## The first question for many machines

Written before the run. Before gateways spread their batches and mirrors get shards, where does a payment's time go at full size, on a good day and in the brief's drop? How far is that from the limit, and which machines are last?

One machine cannot say. It holds about 32 validators, which then compete for its cores, and a phase's last machine is then the scheduler's choice.
The smallest cluster that answers has a machine for each of 128 validators and three mirrors. One traced run of `scenarios/main-job/drop-128.toml` has both days.

### The answer, for 1fc3f904

This is one run, with 4 cores for each validator, ext4, `--links real` and packets of 1,500 bytes. Other tenants took 3% of the median machine's processors, 14% of the 90th percentile's, and 62% of the worst one's. [`scenarios/costs/phases.py`](../scenarios/costs/phases.py) made the table from the trace of steps, whose own cost is in the figures.
Pairs are the median and the p99 in ms, over batches weighted by their bytes. Every answer was right, and 150,000 payments of 250 bytes were saved each second.

| | good day, 10 to 29 s | 43 links at 10 Mbps, 40 to 89 s |
| --- | --- | --- |
| **until saved** | **604 / 840** | **836 / 1,272** |
| the limit | 344 / 450 | 344 / 450 |
| first offer until half of the machines have voted | 226 / 276 | 176 / 287 |
| until 90% have | 352 / 389 | 351 / 395 |
| until the last has | 492 / 790 | 451 / 987 |
| first offer until half of the machines have the block | 461 / 598 | 668 / 887 |
| until 90% have | 486 / 623 | 694 / 912 |
| until the last has | 552 / 854 | 841 / 1,322 |
| the block until two mirrors have its contents | 55 / 90 | 62 / 123 |
| until all three have | 63 / 214 | 73 / 146 |
| cores busy, with what was stolen: the median machine, and the 90th percentile | 39%, 57% | 37%, 54% |
| cores waiting for the disk | 4%, 5% | 4%, 6% |
| the uplink in use | 11%, 25% | 22%, 47% |
| the downlink in use | 7%, 9% | 9%, 77% |

**The limit** is distance alone, from the round trips that the machines measured: the way from a gateway's home to the best leader, two round trips to that leader's nearest quorum, and the way of the (f + 1)-th ack back. Over the whole drop, with its first seconds, the waits were 848 / 1,688, and the longest was 4,637.

**The machines mostly waited, and for each other.** A validator's ordering thread ran for 22% of the time and its network thread for 13%. Its disk had a request open for 28%. The tunnels between the machines took more processor time than the validator did.

- On the good day, 143 ms of the median lie outside the way from the first offer to the block: the gateway's interval, its syncs, and the acks.
- In the drop, votes come no later, and yet the block comes 207 ms later. So that loss is in agreement, and not in dispersal. A quorum of 86 then needs all 85 fast validators, the farthest included, or thin ones whose downlinks are three quarters full.
- The drop's tail is its first five seconds. The leader was on a thin link, and the lead changed three times in 1.2 s, which cost everybody 1.8 to 2 s. The 13 firms behind thin links waited 3 to 4.6 s while they moved to other carriers.

**The last machines were the robbed ones.** On the good day, three machines that lost 57 to 62% of their processors cast the last vote on 89% of the batches. They delay no payment, since a quorum does not need them. In the drop the last were those, and the thin links.

So the cure is in how the machines coordinate: many carriers for each gateway for the tail, and early tips for the median.

## The second question for many machines

Written before the run. Gateways now spread their batches, mirrors have shards, and payments are sealed. What does that do to the drop at 128? And what gives way first under 150,000 payments of 2 KB a second on the swinging links, which is 2.9 Gbps of log?

One machine carries about a tenth of that traffic, and has no room for 203 nodes. The smallest cluster that answers has a machine for each validator, coordinator and shard. Seven small machines first check that the lab runs shards over `--links real` at all.

### The answer, for dcd4d5df

These are one run each, of `firms-128` cut to 50 s and of `iso-128` cut to 60 s. Validators had 4 cores, coordinators 8 and shards 3. **The machines were much noisier than before:** other tenants took 14% of the median machine's processors, 43 to 49% of the 90th percentile's, and up to 61%. The links swing here and were even before, so the two tables do not show what the changes gain. The drop was not run, since these two had shown enough to work on.

| | `firms-128`, 10 to 50 s | `iso-128`, 15 to 55 s |
| --- | --- | --- |
| saved a second | 151,000 of 150,000 | **126,000 of 144,000** |
| **until saved** | **896 / 1,384** | **12,096 / 46,848** |
| its target | 600 / 1,000 | a p99 of 2,000 |
| the limit | 330 / 458 | 330 / 458, and about 100 to send a batch |
| first offer until half of the machines have voted | 237 / 350 | 409 / 1,284 |
| until 90% have | 318 / 465 | 604 / 1,902 |
| until the last has | 519 / 910 | 1,365 / 4,091 |
| first offer until half of the machines have the block | 678 / 1,075 | 2,175 / 4,327 |
| until 90% have | 719 / 1,115 | 2,360 / 4,500 |
| until the last has | 862 / 1,783 | 5,353 / 9,901 |
| the block until two mirrors have its contents | 63 / 117 | 5,578 / 6,959 |
| until all three have | 84 / 175 | 7,048 / 9,227 |
| a payee's longest wait | **15,117** | **49,155** |
| cores busy, with what was stolen: the median machine, and the 90th percentile | 57%, 75% | 72%, 86% |
| cores waiting for the disk | 4%, 5% | 2%, 4% |
| the uplink in use | 14%, 40% | 58%, 76% |
| the downlink in use | 15%, 37% | 46%, 63% |

Every answer of `firms-128` was right. **The answers of `iso-128` were not checked:** the lab's audit of the sharded mirrors ran past the time limit, so 64 machines wrote no record. Its figures are from the other 139, which had 38 of the 40 gateways.

**The machines still mostly waited.** No thread of the product ran for over 57% of the time, and no link was full for long. In `iso-128` the tunnels between the machines took 57% of a core, and their threads queued for a processor, which delays packets in a way that a real network would not.

What gave way, worst first:

1. **The payee.** In `firms-128` the shards kept up with a p99 of 175 ms, and yet the payee on 20 Mbps stayed 8 to 15 s behind. It received two to three times the bytes of its payments.
2. **Agreement.** A batch had its certificate after 265 ms, and its block 400 ms later. The 280 batches of a second now went through 90 to 105 lanes, and not 40. In `iso-128` the certificates took 450 to 800 ms and the blocks 1.8 to 2.6 s, while 17 validators took turns to lead.
3. **The first seconds.** The step from idle deposed two leaders, and everybody waited 4 s.
4. **Large firms.** The largest of `iso-128` fell 47 s behind, while lanes warned 864 times that they were at their quota of batches.
5. **Two of three mirrors** fell 7 to 9 s behind at 2.3 Gbps.

**The last machines were again the robbed ones.** In `firms-128`, the four that most often voted last had lost 46 to 54% of their processors.

## The third question for many machines

Written before the run. A leader now keeps the checking of certificates off its path and keeps the lead while it is busy, and a payee no longer fetches a late page again while its own link is full. Both mends were made from the traces above, and only models confirm them. Do they close the first three gaps at 128? And what do many carriers and sealing do to the drop, which has the same links as the first table?

The same two questions need the same machines: 155 for `firms-128`, of which 131 then run `drop-128`. `iso-128` is left out, since the simulator shows no gain on full links yet.

### The answer, with those mends

These are one run each, of `firms-128` cut to 50 s and of `drop-128` cut to 95 s. The build is the one of [the busy leader's mends](decisions/agreement/agreement-under-load.md), before they were rebased. Other tenants took 7 to 12% of the median machine's processors, 36 to 42% of the 90th percentile's, and up to 67%. That is three times as much as in the first table.

| | `firms-128`, 10 to 50 s | `drop-128`, its good day, 10 to 29 s | `drop-128`, 40 to 89 s |
| --- | --- | --- | --- |
| **until saved** | **820 / 1,416** | **640 / 936** | **1,096 / 2,848** |
| the same in the tables above | 896 / 1,384 | 604 / 840 | 836 / 1,272 |
| the limit | 324 / 453 | about the same | about the same |
| first offer until half of the machines have voted | 234 / 374 | 227 / 293 | 226 / 372 |
| until 90% have | 326 / 524 | 356 / 409 | 360 / 514 |
| until the last has | 582 / 1,072 | 562 / 1,118 | 638 / 3,339 |
| first offer until half of the machines have the block | 598 / 998 | 476 / 632 | 879 / 1,624 |
| until 90% have | 624 / 1,036 | 502 / 661 | 915 / 1,683 |
| until the last has | 790 / 1,714 | 788 / 1,739 | 2,671 / 7,090 |
| the block until two mirrors have its contents | 58 / 164 | 2,178 / 4,701 | 141 / 1,660 |
| until all three have | 89 / 481 | 12,356 / 15,728 | 13,555 / 15,595 |
| cores busy, with what was stolen: the median machine, and the 90th percentile | 54%, 74% | 47%, 69% | 52%, 70% |
| cores waiting for the disk | 5%, 6% | 5%, 5% | 4%, 5% |
| the uplink in use | 15%, 42% | 13%, 26% | 24%, 50% |
| the downlink in use | 15%, 39% | 9%, 12% | 12%, 67% |

**In `firms-128` the payee is mended.** Its p99 fell from 14,591 to 1,959 ms, behind shards on swinging links. Payments that went into the log twice fell from 2.0% to 0.5%, and one leader served from the eighth second on. The first seconds still cost 3 s, and the median and the p99 still miss their 600 and 1,000 ms.

**The drop is worse than before gateways spread their batches.** From 10 s on, its p99 was 3,951 ms against 1,527, and its longest wait 25 s against 4.6. One run cannot separate three causes: the noisier machines, the 22% that sealing adds to each chunk, and the changes themselves. These things are measured:

- A voter's chunks now take 12 Mbps, which is more than a thin link has.
- **One thin validator never caught up.** It had been the leader when its link fell. Its control connections then took 6 to 9 of its 10 Mbps, where another thin one's took 1.5 to 3, and it fast-forwarded 16 times. Its firm shares that link, and waited 25 s. Our guess is that it asks twice as many peers for whole decisions each time that an answer is late, and that those answers make the next ones late.
- That validator was still restoring the chunks that it had skipped when the run ended, so the lab called `all_committed` broken. The run gave it only 15 s to settle, where the file gives 120. Whether it would have finished in those is unknown. All other promises held, and every payment was saved.
- The other twelve thin firms waited 4.4 to 6.3 s when the links fell, against 3 to 4.6 before, and up to 3.6 s later on.
- The 280 batches of a second went through 76 to 117 lanes. So even small firms on a good day leave their homes on such machines, and each batch then waits for the slowest earlier one of its account.
- These mirrors have no shards. Two of them lost 24 and 30% of their processors, and one stayed 15 s behind. The payee was 20 s behind, even while the other two were not. That is not traced.

## The fourth question for many machines

Written before the run. Gateways now keep to few lanes, [early tips](decisions/agreement/early-tips-in-the-drop.md) no longer stall on thin voters, a validator that is left behind asks one peer at a time, and mirrors download with less waste. With 32 validators on one machine, the drop then passes. Does it at 128, where a thin link has four times the control traffic? And where do 2 KB payments wait now?

A quarter of `iso-128` on one machine misses too, but its chunks are four times as large for the same batch, so it cannot say what limits the full size. `iso-128` needs 203 machines. The shards' machines are given up as `firms-128` and `drop-128` need fewer.

### The answer, with few lanes and the rules on overload

These are one run each, of `drop-128` whole, and of `firms-128` and `iso-128` cut to 45 s. Other tenants took 15 to 16% of the median machine's processors, and up to 66%. No answer was wrong, but in `iso-128` only a tenth of the receipts were compared with the log, since the reading after the load was cut to 25 s.

| | `firms-128`, 10 to 44 s | `drop-128`, 10 to 29 s | `drop-128`, 40 to 89 s | `iso-128`, 24 to 44 s |
| --- | --- | --- | --- | --- |
| **until saved** | **836 / 1,336** | **768 / 1,200** | **1,056 / 1,656** | **2,400 / 18,688** |
| the limit | 325 / 452 | 346 / 460 | 346 / 460 | 348 / 465 |
| first offer until half of the machines have voted | 232 / 393 | 242 / 363 | 235 / 343 | 377 / 1,121 |
| until the last has | 601 / 1,205 | 613 / 1,074 | 644 / 1,433 | 1,034 / 5,882 |
| first offer until half of the machines have the block | 624 / 980 | 576 / 730 | 837 / 1,203 | 1,705 / 3,512 |
| until the last has | 766 / 1,423 | 735 / 998 | 1,088 / 1,644 | 4,261 / 7,651 |
| the block until two mirrors have its contents | 83 / 193 | 4,647 / 6,395 | 3,296 / 4,770 | 11,716 / 13,107 |
| cores busy, with what was stolen: the median machine, and the 90th percentile | 56%, 77% | 58%, 79% | 56%, 74% | 69%, 85% |
| the uplink in use | 13%, 40% | 9%, 30% | 26%, 71% | 45%, 84% |

- **The drop no longer has its long tail.** The longest wait was 5.3 s, where it had been 25, and only one leader failed. From 10 s on, the p99 was 2,303 ms. Its first six seconds decide that, and [the spare voters](decisions/agreement/early-tips-in-the-drop.md#spare-voters-among-the-thin) came from this trace.
- **`iso-128` now saves its whole load,** and was working off the backlog of its first seconds at 158,000 a second. But some firms stayed 10 to 20 s behind, and [the mirrors fell ever further behind](decisions/reading/payees-that-keep-up.md).
- **The machines' virtual network is near its own limit in `iso-128`.** Its tunnel took 55% of a core at the median and up to 86%. The unsharded mirrors of `drop-128` got at most about 600 Mbps, for a log that needs 510. We infer that the tunnel is their limit too.

## The fifth question for many machines

Written before the run. The machines have been three to five times as robbed as those of release 0.3.0, so no table above says whether this version is slower than that release, or only its machines are. On the same machines, one after the other, which of the two does better in `drop-128`? And what have [the answer to a late chunk](decisions/agreement/early-tips-in-the-drop.md#a-chunk-that-came-too-late) and [fewer syncs](decisions/recovery/two-writes-of-the-witness.md) gained in `firms-128`? `liars-128` has not run at all on this version. These need 155 machines, and then 131.

### The answer, for 3967ee78

These are one run each, on the same machines within ten minutes, of which other tenants took 9 to 12% at the median and up to 67%. No answer was wrong.

| `drop-128`, whole | c7995528, in the clear | this version, sealed | target |
| --- | --- | --- | --- |
| the median over the whole run, ms | 891 | **791** | |
| the p99 from 10 s on | 2,079 | **1,903** | 1,500 |
| the longest wait | **4,374** | 5,694 | 4,000 |
| the worst thin firm's p99, 40 to 90 s | **1,727** | 2,031 | 2,000 |
| the payee's p99 | 2,591 | **2,463** | 2,500 |
| payments that went into the log twice, and count once | 102,776 | **27,947** | |
| stolen from the median machine | 9.5% | 12.1% | |

**So most of what had looked like a regression was the machines.** The release that had a median of 715 ms on quieter ones has 891 here. This version is about a tenth faster for most payments, although its chunks are 22% larger. It is slower for the firms whose own links fall. One pair of runs cannot show a difference of a tenth for certain.

| | `firms-128`, 10 to 44 s | `drop-128`, 10 to 29 s | `drop-128`, 40 to 89 s |
| --- | --- | --- | --- |
| **until saved** | **724 / 1,272** | **632 / 924** | **892 / 1,440** |
| the limit | 327 / 453 | 345 / 455 | 345 / 455 |
| first offer until half of the machines have voted | 226 / 334 | 224 / 289 | 219 / 292 |
| until 90% have | 304 / 474 | 354 / 414 | 359 / 431 |
| until the last has | 607 / 1,111 | 537 / 971 | 608 / 1,692 |
| first offer until half of the machines have the block | 536 / 884 | 468 / 608 | 697 / 985 |
| until 90% have | 570 / 929 | 492 / 639 | 728 / 1,015 |
| until the last has | 653 / 1,084 | 641 / 973 | 941 / 1,956 |
| the block until two mirrors have its contents | 70 / 253 | 61 / 151 | 71 / 186 |
| until all three have | 146 / 1,617 | 23,239 / 35,904 | 50,125 / 52,705 |
| cores busy, with what was stolen: the median machine, and the 90th percentile | 52%, 68% | 50%, 72% | 52%, 72% |
| cores waiting for the disk | 5%, 6% | 5%, 6% | 5%, 6% |
| the uplink in use | 13%, 39% | 11%, 29% | 22%, 51% |
| the downlink in use | 14%, 42% | 8%, 10% | 10%, 68% |

One mirror fell 50 s behind in the drop, which is not traced, and the payee was no longer held by it. In `firms-128` the payee's p99 was 3,983 ms, against 1,647 in the run before, and that is not traced either.

**`liars-128` has no result.** We gave it 230 s, and the lab had written no record by then. The file has 120 s of load and allows 120 more to settle, so that limit was too short to tell a slow end from a stall.

## The sixth question for many machines

Written before the run. What is the highest load of 2 KB payments that keeps the bounds of `iso-128`, and what gives way above it? Why do shards receive 1.3 bytes for each that they keep, on links that are only 60% used? Does `liars-128` end, or stall?

Reading the code gives two suspects for the shards. A chunk's patience leaves out the time that its bytes take. And a socket's pace is an even share among all 202 peers, though few of them download at a time. Both need 72 shards and 128 validators to show, so the cluster has 203 machines. Within one run, half of the shards and half of the validators try each mend, and every request is timed.

### The answer, for 51499aa7

These are one run each. Other tenants took 4 to 5% of the median machine's processors, which is a third of what they took before, and up to 61%. No answer was wrong. In the runs with 2 KB, only 11 to 30% of the receipts were compared with the log, since no machine can read all of it in the time allowed.

| | 100,000 of 2 KB, 15 to 45 s | `iso-128`, 15 to 60 s |
| --- | --- | --- |
| **until saved** | **996 / 3,712** | **1,336 / 2,736** |
| the limit | 344 / 453 | 345 / 453 |
| first offer until half of the machines have voted | 256 / 454 | 293 / 747 |
| until the last has | 573 / 1,215 | 602 / 1,388 |
| first offer until half of the machines have the block | 726 / 1,299 | 992 / 2,035 |
| the block until two mirrors have its contents | 136 / 366 | 7,616 / 8,685 |
| cores busy, with what was stolen: the median machine, and the 90th percentile | 56%, 73% | 62%, 77% |
| the uplink in use | 26%, 73% | 49%, 82% |
| the tunnel's one thread: the median machine, and the busiest | 49%, 81% | 62%, 84% |

- **Saving at 2 KB is far better than the last run had shown,** whose p99 was 21 s. We cannot tell how much of that is the quieter machines.
- **The p99 at the lower load is one firm's.** The machine of its gateway lost 60% of its processors for 20 s. The other 39 firms had a p99 of 1.0 to 2.2 s.
- **The tail at the full load is of batches that are parked behind one on a thin carrier.** The quota of five batches a second for each lane spreads the 280 batches of a second over 114 lanes. So 6% go to links under 150 Mbps. Under 100 Mbps a certificate takes 760 ms at the median, and on thick links 360. We infer the parking from batches that had their certificates 1.2 to 2 s before their slots.
- **Both suspects for the shards were innocent.** [Three other things](decisions/reading/shards-at-2-kb.md) were not.

**`firms-128`, cut to 45 s, missed only its median,** with 615 ms against 600. Its p99 was 855 ms, its worst firm's 1,135 and its payee's 1,375. That run had experimental mends of the shards.

**`liars-128` ends, and every promise holds.** Its p99 was 4,159 ms against 2,500, its longest wait 6,013 against 5,000, and the payee's p99 6,239 against 3,500. From 21 s on, the median was 1.2 to 1.8 s and the p99 under 2.7 s, whether the 42 lied or were silent.
So the miss is the six seconds after the lies begin. The leader was a liar, and was replaced within 0.7 s. But the rotation then chose a validator in South America, which needed 1.3 to 2.1 s for each of seven blocks before it was replaced too. A rotation that knows who is well placed would change a rule of agreement, and was not tried.

## The seventh question for many machines

Written before the run. Shards have [their mends](decisions/reading/shards-at-2-kb.md), and a large firm's lanes now take turns. Do both hold at 128, in the whole of `iso-128` and `drop-128`? The gateways are traced too this time, since the last run could only infer why some batches wait. What is found can still change the release, whose own figures need a last run on the same 203 machines.

### The answer, for the product of b889f24e

These are one run each. The machines were noisier again: other tenants took 9 to 12% of the median one's processors, and up to 87%. No answer was wrong.

| | `iso-128`, 15 to 90 s | `drop-128`, 40 to 89 s |
| --- | --- | --- |
| **until saved** | **1,384 / 8,256** | 888 on average, and a p99 of 2,655 from 10 s on |
| first offer until half of the machines have voted | 299 / 766 | 219 / 289 |
| first offer until half of the machines have the block | 1,030 / 2,534 | 693 / 964 |
| the block until two mirrors have its contents | 891 / 2,505 | 3,706 / 6,195 |
| the payee's p99 | 12,031 | 10,239 |

- **The shards' mends hold.** The second mirror is 0.9 s behind at the median, where it was 7.6 s.
- **The tail of `iso-128` is five firms, and it follows their own machines.** Each was 7 to 11 s behind exactly while its gateway's machine lost 40 to 78% of its processors. A gateway shares that machine and its tunnel with a validator. The other 35 firms had a p99 of 1.6 to 3.3 s.
- **In the drop, firms whose own links fall still wait 3 to 6 s.** Two other firms waited as long before any link fell, while their machines lost 60%.
- **Mirrors without shards need quiet machines here.** One lost 60% of its processors and fell 73 s behind. The second lost 13% and took 450 to 700 Mbps, which is about what its tunnel carries, for a log that needs 530.
- **`peak-128`, cut to 75 s, has no verdict,** since we did not fetch one machine's record before the next run. By the other records, the step to 300,000 a second had a median of 1.4 s for two seconds, and then 0.8 to 0.9 s. The p99 of each two seconds was 1.0 to 4.0 s.

## The eighth question for many machines

Written before the run. What does release 0.4.0 do in each of the main job's files at full size, uncut, and does 2 KB keep its bounds at two thirds of the load? These runs change nothing any more. They are the figures of [the manual](../docs/performance.md), and the shards' machines are given up as the files need fewer.

### The answer, for d18b68f1

[The manual](../docs/performance.md#128-validators) has every run. Other tenants took 4% of the median machine's processors, and up to 53%. Some machines were of an older kind, without AVX-512. No answer was wrong.

| | 100,000 of 2 KB, 15 to 60 s | `iso-128`, 15 to 90 s |
| --- | --- | --- |
| **until saved** | **1,024 / 1,784** | **1,456 / 8,576** |
| the limit | 347 / 454 | 347 / 452 |
| first offer until half of the machines have voted | 259 / 463 | 310 / 730 |
| until the last has | 506 / 1,076 | 647 / 1,418 |
| first offer until half of the machines have the block | 754 / 1,358 | 1,062 / 2,309 |
| the block until two mirrors have its contents | 113 / 258 | 1,181 / 3,130 |
| until all three have | 145 / 425 | 1,816 / 4,298 |
| cores busy, with what was stolen: the median machine, and the 90th percentile | 59%, 71% | 63%, 78% |
| the uplink in use | 26%, 69% | 50%, 76% |

- **100,000 payments of 2 KB a second keep both bounds.** We did not try a load between that and the full one.
- **At the full load the largest firm needed a minute to work off its first seconds.** It brings 230 Mbps. Its gateway's machine was 80% busy and lost 10 to 33% of its processors meanwhile. In the four earlier runs that firm had kept up, and the gateway's policy has had one small change since (c31d07cd), so we cannot tell which is the cause. The other 39 firms had a p99 of 1.8 to 4.7 s.
- **`peak-128` keeps its bound for saving, by 5 ms.** Its payee misses, which is not traced.
- **The payees of `drop-128` waited for the tunnel.** Its one thread took 80 to 98% of a core at each mirror, at about 480 Mbps, and the log needs 530. We suspected the mirrors' new estimate, and ran 51499aa7 on the same machines. Its payee had a p99 of 18.9 s, against 22.4 and 15.1, with the tunnel at 95 to 99%. Saving was the same too, with a p99 of 1,807 ms against 1,887 and 1,783.

## The ninth question for many machines

Written before the run. Where does a giant firm's time go, which no run has traced? What do the leaders, the thin lanes and their gateways do in each of the first seconds of the drop and of the lies?
And have the fixes since 0.4.0 cost anything at full size? `giant-128` and `all-at-once-128` have never run in their present form.

One machine holds a quarter of the validators, where a lane has four times the quota of batches and a leader a quarter of the voters, so it cannot say. `iso-128` needs 203 machines, and the other files 131.
Each file is cut to the seconds that matter. The packets have 9,000 bytes this time, since the machines' tunnels limited the mirrors at 1,500.

### The answer, for 017d4a04

These are one run each, with 0.02% of loss between the sites. Other tenants took 3 to 4% of the median machine's processors, and up to 61%. No answer was wrong.

| | `iso-128`, 15 to 50 s | `giant-128`, 25 to 42 s | `drop-128`, the drop's first 25 s | `liars-128`, the first 35 s of lies |
| --- | --- | --- | --- | --- |
| **until saved** | **1,240 / 3,072** | **776 / 7,808** | **808 / 3,520** | **1,272 / 2,496** |
| the limit | 348 / 455 | 325 / 453 | 347 / 452 | 326 / 455 |
| first offer until half of the machines have voted | 258 / 725 | 217 / 582 | 179 / 258 | 189 / 273 |
| until 90% have | 374 / 1,204 | 283 / 957 | 343 / 390 | 255 / 398 |
| until the last has | 743 / 1,793 | 438 / 1,138 | 445 / 1,937 | 407 / 14,082 |
| first offer until half of the machines have the block | 936 / 2,515 | 664 / 1,969 | 646 / 1,790 | 1,064 / 2,131 |
| until 90% have | 967 / 2,564 | 692 / 1,998 | 676 / 1,891 | 1,131 / 2,206 |
| until the last has | 1,500 / 3,398 | 879 / 2,052 | 981 / 3,471 | 1,164 / 2,235 |
| the block until two mirrors have its contents | 882 / 1,617 | 75 / 586 | 50 / 299 | 68 / 963 |
| cores busy, with what was stolen: the median machine, and the 90th percentile | 49%, 70% | 37%, 58% | 40%, 59% | 41%, 60% |
| cores waiting for the disk | 3%, 4% | 5%, 5% | 4%, 5% | 4%, 4% |
| the uplink in use | 37%, 78% | 21%, 48% | 24%, 49% | 19%, 33% |

**The machines mostly waited.** The last ones were again those that had lost over half of their processors.

- The giant was 2.5 s behind at once, and 0.15 s more each second, while its gateway took 0.75 cores. It had 32 batches of 4 MB under way in seven lanes, and one late batch stopped all for a second. [Batches are now sized by their lanes](decisions/gateway/batches-sized-by-their-lanes.md), and [its driver only decides](decisions/gateway/a-driver-that-only-decides.md).
- A slow certificate of `iso-128` was nearly always an overflow of its owner's own uplink, which [the mesh now sounds](decisions/network/sounding-the-uplink.md). Shards are now [dealt to by their reports](decisions/reading/dealing-by-reports.md).
- We had blamed the place of the next leader for the liars' first seconds. [It hardly matters.](decisions/agreement/the-first-seconds-of-a-fault.md)
- The arithmetic of the two new files holds. `all-at-once-128` missed only its longest wait, with 7.8 s.

## The tenth question for many machines

This question was settled before the runs, and written down after them. What does each group of those changes gain at full size, and which bounds hold with all of them? The models have no packet loss and no slow machines, so they cannot say.

Each column is one run of each file, on other machines than the column before. The first three use the files that were cut short, which gives the first seconds of a fault more weight. All have packets of 9,000 bytes. No answer was wrong.

| p99 until saved, and at the payee, ms | 017d4a04 | with soundings and the new driver | with lanes' sizes, dealing and leaders too | with all, on the whole files | bounds |
| --- | --- | --- | --- | --- | --- |
| stolen from the median machine | 3 to 4% | 11 to 12% | 2 to 3% | 3 to 5% | |
| `iso-128` | 3,087, 4,959 | 2,543, 11,263 | 1,519, 2,095 | 1,639, 2,175 | 2,000, 3,000 |
| `giant-128`, the giant | 9,407, 9,343 | 7,007, 6,879 | 1,711, 2,159 | **9,727**, **9,983** | 2,000, 3,000 |
| `drop-128` | 3,119, 4,063 | 2,799, 3,375 | 2,719, 3,023 | **1,663**, 2,463 | 1,500, 2,500 |
| its longest wait | 5,624 | 7,861 | 6,507 | **4,913** | 4,000 |
| `liars-128` | 2,463, 4,095 | | 2,079, 4,063 | **2,671**, **4,895** | 2,500, 3,500 |
| `all-at-once-128`, always whole | 2,031, 2,943 | | | 1,119, 2,527 | 2,500, 5,000 |
| its longest wait | 7,845 | | | 5,127 | 6,000 |

The last build is that of 0a270983, before it was rebased, with a draft of the next commit. It lacks the later mends of buckets, of cut-off shards, of tails and of early cuts. Its phases were these:

| | `iso-128`, 15 to 90 s | `giant-128`, 25 to 90 s | `drop-128`, 40 to 89 s | `liars-128`, 20 to 120 s |
| --- | --- | --- | --- | --- |
| **until saved** | **932 / 1,632** | **680 / 9,600** | **772 / 1,112** | **1,192 / 1,832** |
| the limit | 344 / 450 | 322 / 450 | 344 / 451 | 323 / 450 |
| first offer until half of the machines have voted | 244 / 349 | 203 / 265 | 177 / 249 | 184 / 267 |
| until 90% have | 351 / 451 | 267 / 362 | 343 / 367 | 340 / 397 |
| until the last has | 439 / 848 | 297 / 583 | 379 / 808 | 370 / 17,437 |
| first offer until half of the machines have the block | 654 / 1,269 | 536 / 1,128 | 608 / 800 | 1,009 / 1,539 |
| until 90% have | 680 / 1,296 | 570 / 1,183 | 642 / 834 | 1,068 / 1,604 |
| until the last has | 817 / 1,453 | 607 / 1,241 | 766 / 1,266 | 1,102 / 1,667 |
| the block until two mirrors have its contents | 204 / 500 | 72 / 317 | 57 / 91 | 81 / 1,224 |
| cores busy, with what was stolen: the median machine, and the 90th percentile | 53%, 69% | 38%, 53% | 40%, 56% | 39%, 57% |
| cores waiting for the disk | 4%, 5% | 5%, 6% | 5%, 6% | 4%, 5% |
| the uplink in use | 46%, 76% | 20%, 45% | 23%, 40% | 19%, 33% |

The machines that voted last had lost 24 to 43% of their processors. The very late votes of `liars-128` are probably those of the liars that hung.

- **A mirror that is behind now fills its links.** In a further run of `iso-128`, one coordinator was paused for 12 s. Its shards then used about 85% of their links, took in 1.8 times the log, and had caught up 21 s later.
- **The giant passed on one machine, and missed on another.** Its gateway's machine was 73% busy in the run that passed. In the last run it was 86% busy, much of that in the kernel's threads for its disk, and the giant had 28,200 of its 32,000 saved.
  On those same machines the build that had passed then had a p99 of 3,551 ms, and the last build 8,383, in one cut run each. The giant's machine lost 2% and 6% in those. So the machine explains a part, and **the later changes to the gateway's policy may have cost the rest.**
- Offered 44,000 a second, which is 80% of its link, the giant had 26,200 saved on that machine.

## What stands in the way

1. **A giant firm's machine.** Four slow cores that it shares with a validator are full at 26,000 to 31,000 payments of 2 KB a second. No run gave it a machine of its own. A gateway writes each payment twice, and writing it once needs a new format of its folder.
2. **The drop's first seconds.** Firms on good links wait 2.1 s for two seconds, since the mesh needs 0.7 s to measure a fallen link, and a change of leader takes another second.
   A thin firm waits up to 4.9 s, where its link would allow about 2.3. Its batches at home are sent again only after 1.5 s, behind newer ones, and late uploads are repeated through the same full link.
3. **Agreement beside f liars.** Every quorum then needs the farthest region and the slowest machine, so a block takes 1.0 s in place of 0.5, and the first seconds add one change of leader. About a second of the payee's wait is not traced.
4. The 170 ms of a good day that lie outside the way from the first offer to the block. About 100 of them pass while a payment waits for its account's next batch.

On one quiet machine, `large-firm-20`, `thin-uplinks-10`, `return-16`, `shards-32` and `overload-7` still [miss their bounds](../docs/performance.md#one-machine). The last is no regression: side by side on a busy machine, 0.4.0 saved 53,900 a second there, 017d4a04 53,800, and a build with the changes for speed 59,200.

The measurements need better machines too, since a gateway shares its four cores with a validator and a tunnel.
