# When a gateway moves, and how much it uploads

*This design is superseded. See [Choosing a carrier for each batch, and hedging a late one](choosing-and-hedging.md).*

[gateway-failover](gateway-failover.md) has since changed when a chain moves, and has newer figures.

A chain uses one carrier at a time, and a move with more than four batches under way costs a takeover. The design called this
its riskiest part. The first policy passed every test in the model, and fell apart on the first run over the kernel's TCP.

**The first figures are single runs on a machine of 32 cores that other work kept over 90% busy.** They show which way each change goes, and are no benchmark.
Those [on a quiet machine](#on-a-quiet-machine) are repeated runs of release builds.

## How we knew

Two scenarios ran with `--links kernel`. No promise broke in any run.

- `gateways/faults-16`: 16 gateways pay 50,000 a second on links of 100 Mbps, while validators hang and die and gateways are killed.
- `gateways/thin-link-16`: three firms' links drop to 10 Mbps for 35 s. One offers 1,000 payments a second, which its own validator can still disperse.
  One offers 2,500, which fit the link only uncoded, so it must move. One offers 6,000, of which the link can carry about 3,900.

| | first policy | races, window, survey | and the lane's true rate, home's own timer | and a margin for "nearer" | bound |
| --- | --- | --- | --- | --- | --- |
| faults-16: saved a second | 33,179 | 49,985 | | 49,573 | 49,000 |
| p50, and the longest wait | 31 s, 80 s | 1.14 s, 5.0 s | | 1.28 s, **9.2 s** | 1.3 s, 8 s |
| p99 in the last 15 s | 67 s | 1.7 s | | **3.6 s** | 2 s |
| payments in stale batches | 321,571 | 12,642 | | 26,554 | |
| thin-link-16, the firm that stays: longest wait | 3.1 s | 2.1 s | 2.2 s | 2.3 s | 3.5 s |
| the firm that moves: longest wait | 27.6 s | 28.3 s | 7.8 s | **5.1 s** | 3.5 s |
| its p99 from 10 s after the drop | 27.4 s | 28.2 s | 6.4 s | **2.7 s** | 2 s |
| the firm that overfills: saved a second | 1,104 | 2,800 | 3,312 | 3,320 | 2,900 |
| p99 of all, from 10 s after the links return | 16.5 s | 14.0 s | 1.1 s | 1.2 s | 2 s |

The first column is a release build, the second has release validators, and the last two are debug builds throughout. The last run of `faults-16` had the busiest machine, with over 300 runnable threads.
The first column had less of the processors than the others, which were given a scheduling share for each process. So we also ran the first 20 s of
`faults-16`, without faults, with that share for both. The first policy saved 39,887 a second and left 74,018 unsaved 3 s after the end. The second
saved 47,025, which is all but the last second's, and had no stale batch. The three changes of the second column were not measured apart on real links.
Each has a test in `crates/chain/tests/chain/timing.rs`.

## What a trace of each stream showed

**Every gateway left a healthy home.** It moved once its oldest batch had waited 1.5 s. At this load a save takes 1.1 s, and now and then 1.7 s in all lanes.
Many then took over at about the same time. The one that we followed had a dozen batches under way. They lost those, and uploaded them again over their own links to distant carriers. That made saves slower, so they moved again.

**Behind a thin link it moved every 1.5 s.** The probe compared another validator's raw advice with the present one's advice cut down to the link's rate. Any other looked twice
as good. Each move began TCP's slow start again, and sent the unanswered batches again.

**It went to any validator, however far.** Over 160 ms and a queue that drops, TCP carried 900 payments a second. To a validator in the same region it carried 3,500.

**Batches shrank for the wrong reason.** Their size went by the time until *dispersed*, which includes the carrier's queue. That queue is counted in batches, so smaller ones did not shorten it.

## Telling a slow carrier from a slow log

| option | why not |
| --- | --- |
| A longer wait | Any figure is too short for some load, and each second is added to every real failure. |
| Count blocks in place of seconds | The carrier says how many there were, so a liar needs a second rule. And a healthy lane misses blocks when its voters are congested. |
| Move when *dispersed* is late | In a stall every lane stops dispersing. |
| **Race the late batch through a second validator** | Chosen. It measures the very thing, needs no threshold to be right, and costs one stale batch for each lengthening of the patience. |

A dead or frozen carrier needs no race, since its advice stops. The price is paid where a carrier talks and withholds: leaving it takes one save more than before.
A liar can also hold every batch for the patience and one save, where it was the patience alone.

## The rest

- **Two limits replace one.** The bytes that the carrier has not yet received go by the link: a window of one round trip and 0.4 s at the measured rate. The batches that it has
  received and not dispersed are at most two. Keys that did not fit the last batch do not wait for the advised interval, so a backlog drains at the lane's own pace.
- **A survey finds near validators.** A writer times the advice of twelve, every ten minutes. With four regions, none of twelve is near in 3% of cases.
- **A full link is no reason to move,** unless a much nearer carrier is known. Since a carrier can feign one, another is still tried after 20 s, 40 s and so on.

## Wrong guesses

- We expected the size of batches to be the main fault. The traces showed the moves first.
- Rivals and probes shared one count of tries, so the probe passed over the nearest validator that had just been a rival. Probes for overload also kept resetting the timer for going home. That is the second column's 28 s.
- "Nearer" was first judged by the present stream's own round trip. That was measured through the full queue, so a neighbour always looked nearer, and the chain moved twice.
- The race was unfair at first. A batch that had queued behind its own chain's lost to a rival with an empty lane, though all lanes were alike. Its wait now counts from when the one before it is dispersed.
  The model found this after the last run above, so the figures do not include it.

## On a quiet machine

We compared c30fd6ad, which has the old gateway, with 36de672d, which has the gateway on signed batches. Both were release builds, on a quiet machine of 32 cores (AMD EPYC).
Each ran under its own commit's lab, with disks in memory, so the figures leave out the time of a real disk. The commits differ in more than the gateway.
Nothing was tuned, and every run is here, in its order. A bold figure misses its bound.

```sh
target/release/tidelog-lab run scenarios/gateways/faults-16.toml --links kernel --data /dev/shm --out out
```

The two commits took turns, on the same scenario file.

| `faults-16` | old gateway | new gateway | bound |
| --- | --- | --- | --- |
| saved a second | **42,450**, **42,542**, **42,623** | 50,030, 50,127, 50,093 | 49,000 |
| p50, in ms | 1,239, 1,191, 1,175 | 1,159, 1,199, 1,143 | 1,300 |
| longest wait, in s | **76.6**, **70.2**, **76.4** | 6.5, 5.5, 4.9 | 8 |
| p99 in the last 15 s, in s | **49.7**, **46.3**, **43.3** | 1.62, **2.05**, 1.66 | 2 |
| p99 of the whole run, in s | 66.6, 60.2, 64.8 | 4.1, 4.4, 3.7 | |
| copies in the log that do not count | 14,973, 14,151, 13,927 | 17,489, 26,074, 8,633 | |
| cores of the busiest gateway | 0.32, 0.28, 0.31 | 0.13, 0.13, 0.14 | |
| the machine's busy share | 74%, 68%, 69% | 54%, 57%, 57% | |

The new gateway passed two runs of three, and the old one none. In the old one's first run a hypervisor took 4.4% of the processors, and in the other five at most 0.01%.
No promise broke, and all was saved in the end. But **`no_stale_reads` was untested in all three runs of the new commit**, where it held in those of the old. We did not find out why.

Only the new gateway ran `thin-link-16`, with the same options. All six promises held in each run, and each run missed a bound. The machine was 30% busy.

| `thin-link-16` | new gateway | bound |
| --- | --- | --- |
| the firm that stays: longest wait, in s | 2.0, 2.2, 2.6 | 3.5 |
| its p99 from 10 s after the drop, in s | 0.94, 0.98, 0.93 | 2 |
| the firm that moves: longest wait, in s | **5.2**, **4.5**, **4.7** | 3.5 |
| its p99 from 10 s after the drop, in s | **2.83**, 1.90, **2.38** | 2 |
| the firm that overfills: saved a second | 3,375, 3,263, 3,260 | 2,900 |
| p99 of the other firms, in s | 1.03, 1.39, 1.26 | 2 |
| p99 of all, from 10 s after the links return, in s | 1.49, 0.87, 0.83 | 2 |

A third trial used a script that is not in this repository, and nothing of the lab. Ten validators, each with a gateway, an application and a payee, ran in network namespaces with links of 50 Mbps
and no distance. They were offered 30,000 payments a second for 60 s, unevenly (Zipf, 0.4), and one validator hung for 5 s from the 30th second. Rates and waits leave out the first 15 s.
There was time for only one run of the old gateway.

| one validator hangs | old gateway | new gateway |
| --- | --- | --- |
| payments never answered | 69,063, all at one gateway | 0, 0, 0 |
| saved a second | 28,553 | 30,043, 30,010, 29,991 |
| p50, in ms | 310 | 250, 240, 230 |
| p99, in ms | never answered | 500, 480, 500 |
| the worst gateway's p99, in ms | never answered | 1,970, 1,810, 2,010 |
| the share of their payments that payees had at the end | 37% | 65%, 66%, 66% |

That log is faster than the links, so no validator keeps up with it, and payees fall behind under both commits. None got a payment twice.

## What is left

`faults-16` has little slack after its last fault: one run of three missed the bound on p99 by 47 ms. The wait of 9.2 s on the busy machine did not recur. It was at one gateway,
which saved almost nothing for 7 s after its restart, and was not traced.

The firm that must move misses its bounds, on a quiet machine too. Its batches wait 2.5 s before the thin lane is left, a takeover follows, and the backlog then drains at only 900 payments a second above its load.
Leaving sooner would help, but lanes' advice differs tenfold on a good day, so a quicker trigger could bring back the moves above. We did not try it.
The gateway also shares the thin link with its own validator's downloads, which it cannot make yield.
