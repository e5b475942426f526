# Led views against asynchronous views alone

[leaders-that-lie](leaders-that-lie.md) has since replaced how leaders are chosen and timed.

**The problem.** With asynchronous views alone, the baseline saved in 2.5 s at the median on a good day,
where the target is 1 s. An asynchronous view takes four round trips for the slowest of q runners, and
loses its coin one time in three. At n = 128 it also costs each validator about 0.3 s of processor time.

**Both sides, measured** on `steady-16`, four machines of 8 cores, one run each, at 376d3fd. Either is a
setting of the cluster file, and of the lab: `--led-views 0 --window 1`.

| led views | window W | p50 ms | p99 ms | cores a validator |
| --- | --- | --- | --- | --- |
| 0 | 1 | 1,783 | 2,367 | 0.54 |
| 0 | 4 | 1,327 | 2,399 | 0.69 |
| 2 | 1 | 1,287 | 1,743 | 0.42 |
| 2 | 2 | 951 | 1,231 | 0.43 |
| 2 | 4 | 799 | 1,031 | 0.55 |
| 2 | 8 | 699 | 911 | 0.57 |

Under attack the shortcut still pays: `byzantine-16` had a p99 of 6.6 s without it (W = 2), and 3.0 s with it
on a slightly earlier commit. The default is W = 4. A wider window makes more blocks, and every block costs each
validator n acks, which thin links feel: W = 6 gained 50 to 80 ms of p99 on `swinging-16` and `third-slow-16`,
and cost the former's pinned clients 580 ms.

**Two led views, not one.** The starting design falls from view 0 straight to an asynchronous view. But a
dead leader is the commonest fault, and at n = 128 an asynchronous view for each of W open instances is
the dearest answer to it. The change of view is the same either way, so a second known runner cost no new rule.

**Who leads.** Rotation was the starting design, and was not built. The best-placed region reaches a quorum in
115 ms and the others in 204 to 220, and a block takes three such trips, so rotation would add a quarter of a
second to most transactions and now and then give the lead to a 10 Mbps link. Instead each cut names the two
validators with the shortest measured round trip. Tenure is limited by performance and not by count: a leader
whose blocks are later than its place explains is barred. A liar can claim to be well placed, and then has to
be fast or lose the lead, for twice as long each time.

**Wrong guesses.**

- *A short round trip means a good leader.* In `third-slow-128`, validators at 10 Mbps were named: their link
  was empty, and their quorum needed no other slow peer. Leading filled the link, and the log stalled for 9 s. A
  candidate's figure now includes what its uplink would take to carry a leader's messages. The p99 of that run went
  from 7.7 s to 2.5 s, together with the next fix.
- *Ask the owner for a missing header.* Everybody lacks the same header when its owner is slow, and 127 requests
  a block then filled that owner's uplink. Requests now go to the leader and to the quicker half of the peers.
- *A certificate that stays unordered shows censorship.* It also shows that the observer is behind: slow
  validators barred honest leaders while they worked through old blocks. Only blocks that are news count now.
- *Check each proposal for the censored tip.* With overlapping instances an honest leader leaves out what it has
  just ordered, and a voter one block behind cannot tell. Counting the blocks that leave it out has no such race.
- *The two best-placed validators make the best pair.* They are in the same region, and fail together. With that
  region killed under load (`more/leaders-die-16`), both led views timed out and nothing was saved for 6.5 s. The
  second leader is now taken from another site, and a leader that alone stops answering pings is not waited for:
  2.9 and 3.0 s in two runs.
