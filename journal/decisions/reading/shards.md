# A mirror as a coordinator and shards

## The problem

Every payee depended on mirrors that each took the whole log over one link. Members' links never stay above 202 Mbps, while 150,000 payments a second take 390 Mbps, and 2.5 Gbps at 2 KB each.
So a mirror had to be split over many ordinary links, without changing what a payee trusts or verifies. The result is rule U8.

## What was chosen, and what was not

| question | chosen | not chosen, and why |
| --- | --- | --- |
| What runs at a shard? | The same `Retriever`, with no blocks. A deal is a notice and a slot from another sender. That took about 70 lines. | A follower at each shard. All mirrors share 256 KB a second of each validator's feed, and notices alone are up to 30 Mbps. |
| Who knows which shard has a slot? | Nobody. A reader asks all shards, and the coordinator surveys them when one changes. | A map at the coordinator, as first designed. It grows with the log, must be rebuilt at each start, and is wrong whenever a shard is wiped. Asking 24 shards costs 24 small requests a page. |
| What does the coordinator store? | Its whole log, with each slot's leaf and no batch. So attestations, paths, late starts and `fsck` are unchanged, and a missing batch is recalled like a thinned one. | A store of its own, which would have repeated all of those. |
| How does the coordinator read from its shards? | Over the mesh, on the connection for chunks, which mirrors did not use. | By the client library, as first designed. A node's key opens no client port, so every coordinator would need a certificate at each shard. |
| On which connection do deals go? | The control connection. | The bulk connection, which pacing slows down just when a shard's link is full. |
| Where does a payee get a late slot? | By an ordinary read at another mirror's coordinator, to which it has a connection already. | At that mirror's shards. That takes 24 new connections at the worst moment. |
| How does a payee tell who has lied? | The unjoined page has each slot's topics root, and only a proof that leads to it is taken. | Verifying the joined page alone. Any shard or other mirror could then have had an honest coordinator convicted. |
| When is a batch late? | 0.3 s after the usual time. Each batch earns a quarter of a second deal. | 0.3 s after the deal. A fetch from the nearest 43 of 128 validators takes about that long, so half of all batches would have been fetched twice. |

The dealer needs no estimate of a link. A shard's rate is what it has fetched over the time for which it owed anything, so dealing by it makes batches take equally long everywhere.

## In the model

`dealing_tests.rs` runs the real dealer against shards with a round trip of 180 ms and no TCP. The times are the longest from a block until a shard has kept its slot.

| case | longest wait | downloads, as a multiple of the log |
| --- | --- | --- |
| 2.5 Gbps, on 24 links that swing between 20 Mbps and 1 Gbps, four seeds | 1.09 to 1.28 s | 1.005 to 1.009 |
| 140 Mbps on four links of 60, and one shard dies | 0.67 to 0.70 s | |
| its disk hangs | 0.41 to 0.44 s | |
| its link falls to 6 Mbps | 0.73 to 0.75 s | |
| it loses its disk | 0.36 to 0.45 s | |

## On real processes

These are runs of `scenarios/mirrors/shards-32.toml` with `--links kernel`, on a quiet machine of 32 cores. The payee's p99 must stay under 2,000 ms.

| build | the payee's p99 in each run, ms | saving's p99, ms |
| --- | --- | --- |
| first | 3,519 and 2,527 | 659 and 715 |
| with repairs that yield, and sealed payments | 6,367, 2,271 and 11,519 | 867, 1,895 and 683 |
| with the mends for a payee's full link | 6,431, 1,879 and 5,471 | 903, 687 and 671 |

**So the scenario passes one run in three.** Every payment was saved and reached the payee in all of them. In calm windows the payee's p99 was 0.9 to 1.5 s, and it was at most 1.6 s in the five seconds after the kill.
With the second build, `swinging-shards-32.toml` passed its one run: 1,903 ms at 300 Mbps, on a machine that was over 90% busy.

**Repairs were the first miss.** The waits began at 25 to 40 s, and not with the kill at 20 s. That is when a dead shard's slots are fetched again. A shard could owe repairs for 0.2 s of its rate, which I took for harmless.
But three shards had 180 Mbps for a log of 140, so any steady share built a queue, up to the 1.5 s that a shard may owe. The model's test had missed it, since its repair was over in a few seconds. With a longer one:

| a shard gets a repair | longest wait of a new batch |
| --- | --- |
| while its repairs are under 0.2 s of its rate | 1,360 ms |
| the same, unless new batches take 100 ms longer than with no queue | 425 ms |
| while all that it owes takes at most 80 ms longer than with no queue | 300 ms |
| the same with 50 ms, which is kept | 275 ms |

The first two rules would also have repaired small batches one at a time, because a rate that is measured from so little work stays low.

**A hung coordinator may have been the second.** In one run the waits came at 60 to 70 s, around the pause of a coordinator, and were as long as the 2 s for which a follower bears silence. The run did not record where the payee was reading, so this is inferred.
A follower cannot tell a hung mirror from an idle log, but its signers' attestations can. It now asks one more mirror within 0.5 s once `agree` of them are ahead of it. What that gains by itself was not measured.

**The payee's own link was the worst.** In two runs of the second build the payee fell 5 to 11 s behind and stayed there. So it did among 128 real machines, where it received two to three times its payments on 20 Mbps. There were two causes:

- A page counted as late by the clock. On a full link all pages are late, so each was also fetched from up to three coordinators, which kept the link full. Now a page is late only once those who owe it have fallen silent.
- That alone left a payee on a small local cluster at 1.5 times its payments, with almost nothing coming through coordinators. Up to 16 pages shared the link, so the first came late, a second source looked quicker, and all that had been fetched ahead was thrown away.
  This cause is inferred from the rules. The number of pages now falls while they queue.

**The miss that remains is a mirror's lag.** The last three runs also recorded that. In both that failed, one of the two mirrors that are not paused fell 3 s behind while a shard was throttled, and was still 4 to 5 s behind 10 s after that had ended.
The payee noticed only when the third mirror was paused. In the run that passed, the lag stayed under 0.8 s. So the waits at 60 to 70 s in the earlier runs probably had this cause too, and not the two that I gave them above.
Three shards of 60 Mbps have little room for a log of 140 Mbps with its packets' headers, and second deals may take up to a quarter more. [That was the cause](payees-that-keep-up.md).
The payee received 1.45 to 1.6 times its payments in calm windows, and up to 2.15 times in others.

**One fault was found by reading.** A page that was late counted towards the usual time. So a shard that only the payee could not reach made every wait longer than the last. Now only shards' own answers count, and a late shard rests for 3 s.

## What is left

- A shard sees no blocks, so it does not spare validators whose own lanes are heavy (U4), but only those with thin links.
- A read of the whole log through a coordinator reached about 45 MB a second in the lab, on a saturated machine. It asks for 4 MB at a time, and nothing ahead.
- A first try at 600 Mbps on 18 swinging links saturated all 32 cores, and even saving took 6 s. So it says nothing of shards. Whether 24 shards keep up with 2.5 Gbps among 128 validators is a question for many machines.
