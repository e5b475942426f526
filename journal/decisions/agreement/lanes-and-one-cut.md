# Lanes and one agreement on a cut, not n binary agreements

**The problem.** The log must not wait for downloads, so validators agree on commitments to batches.
The well-known way is HoneyBadger's common subset, which DispersedLedger keeps: every epoch has n
broadcasts and n binary agreements, one for each proposer.

**How we knew that it would not do.** Arithmetic, before any code. A binary agreement needs at least
two all-to-all rounds and a coin. With 128 of them, one round is 128 × 127 messages *per validator*.
At 32 bytes each, two rounds are 1 MB per validator per epoch: 0.8 s of a 10 Mbps link, which is the
link that a third of the validators have on the consortium's bad day. It also needs 128 coins, and one coin
measured 8.6 ms here (`cargo bench -p tidelog-core`, `make_coin`), so 1.1 s of CPU an epoch.

| option | per validator, per decision, at n = 128 | late batches |
| --- | --- | --- |
| n binary agreements | ≥ 1 MB, 128 coins | dropped, then linked in by a second mechanism |
| a DAG of batches (Narwhal, Mysticeti) | a validator votes only after downloading | weak links |
| one multi-valued agreement on lane tips (Dumbo-NG) | one coin, one cut of about 5 bytes a lane from each runner | come for free |

The first two were not built: the first fails on arithmetic, and the second ties order to downloads,
which is the one thing the customer rules out.

**The choice.** Each validator runs a lane of certified batches that never waits for agreement. One
validated agreement at a time decides a *cut*: a tip for each lane. A block is the lane-by-lane
maximum of all cuts so far, so instances need not know each other's results, and can overlap.

**What it costs.** Each asynchronous view has n runners, and every validator verifies a lock and a
finish of each: about 128 × (1.2 + 0.6 + 2 × 0.18) ms ≈ 0.3 s of CPU at n = 128. That is affordable as
a fallback and too much for every block, which is why the common case gets a shortcut later.
