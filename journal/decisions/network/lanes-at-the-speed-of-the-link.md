# Lanes at the speed of the link

**A lane now seals a signed batch as soon as its link and its quota allow, and the mesh alone estimates that link. Four loops that guessed from late votes are gone.**

## The problem

With no fault at all, a step in load waited 3 to 5 s, and thirty small gateways in one lane waited 5 s. Traces of three scenarios led to five rules, each of which took something else for a thin link or a slow leader.

| the rule | what it mistook |
| --- | --- |
| [The rate of bursts](pacing-bursts.md) fell when the votes' delay grew by 8 ms along a batch's offers. | A vote may be held for 20 ms. Bursts of 11 to 23 KB so "showed" 3 to 10 Mbps on links of 300. That rate was one of four estimates of the uplink, and took 46 to 123 s to recover. |
| The batch limit fell when a certificate was late. | Certificates are late after any stall and on any cold connection, which is just when a lane has a backlog. |
| A lane sealed no faster than a fifth of the round trip, with six batches in flight. | That is 22 batches a second for all gateways of a far lane, where its quota allows 82. |
| A peer outside the owner's quorum got its chunk only if all chunks took a tenth of its downlink. | An unused downlink is estimated at 200 Mbps. So above 20 Mbps of chunks the leader's voters lacked theirs, and [early tips](../agreement/early-tips.md) stopped. |
| The leaders' time ran on while no quorum existed. | Leaders that were well were banned, and all open instances went on to asynchronous views. |

## What changed, and what else was considered

**One estimate.** The votes on a burst are now only evidence, which lowers the mesh's estimate. The mesh already grows an estimate quickly once it is used up, and never lets this evidence take it below 1.4 times what the link delivers. So the second pace, its growth and its guards went.
A burst counts only with 125 KB of offers, and only if the delay grows by over three standard deviations of what held votes cause.

- [Tests of idle links](testing-idle-links.md) and the [report of crowding](crowded-lanes.md) told a gateway which single carrier to move to. A gateway that spreads its batches learns that from each batch, so both went.
- Subtracting the whole 20 ms from the growth was not built. By arithmetic, a link with a queue of 50 ms would then overflow before anything showed.
- Having the voter report how long it held its vote was not built. The hold comes after the vote is signed and encoded.
- What remains of the estimate of an idle link is that a link which was thin is trusted with the lead again only slowly.

**A batch limit with no state.** A chunk may take the q-th best downlink 40 ms, by the estimates that peers already send. Mending the loop was the other option. But [it had gained in one case and lost in another](../../measurements/each-loop-switched-off.md), and no mend can tell slow start from a thin voter.
Liars that claim fast downlinks and do not vote can keep the limit too high. No more than six batches are then in flight.

**No pace for signed batches.** They have waited for their advised interval already. Up to 32 are in flight, and six once the votes on one are late, since more would only wait in the sockets. Voters keep 34 offers in place of eight, within the same bytes.
A batch costs its client the time that it takes of the lane's link or quota. With one turn for any batch up to the advised size, a small firm got one batch for each 0.22 s of a large one's backlog.
One header for all waiting batches of a lane would also save signatures. It needs a new format, and was not built.

**Every voter with room gets every chunk.** The plan was to offer to the quorum nearest the leader. But the owner also needs its own nearest quorum for a prompt certificate, and on four continents the two together are nearly everybody. So one constant went instead. The estimate of a link without a queue now grows to four times its votes and chunks.

**An interval for each account.** A gateway that spreads its batches would multiply them if each lane advised an interval of its own. So the cluster's 280 batches a second are shared among accounts, by the batches that count in recent blocks.

**The leaders' time is held while no quorum can be heard,** once for each certificate, so that no schedule of messages can hold it for ever.

## What each change gains by itself

| change | case | without | with |
| --- | --- | --- | --- |
| the test of a burst | A model of 8 and of 10 voters whose votes are held for up to 20 ms, on a fast link: false rates in 30,000 small batches | 14 and 8, down to 6 Mbps | none, also with large batches |
| no pace | One validator with a round trip of 230 ms: batches that it takes up on arrival, before the first vote | at most 6 | 20 of 20 |
| every voter with room | The simulator, 16 validators on four continents, chunks that take a sixth of each downlink: the median and the longest wait, ms | 640 and 900 | 440 and 640 |
| holding the time | The simulator, 4 of 11 far validators down for 8 s, 36 histories: from the first start until the oldest transaction is saved, ms | 1,000 to 2,700, and over 2,300 in 27 | 750 to 1,200 |
| | the highest view in those | 3 or 4 | 1 or 2 |

The batch limit and the turns were not measured by themselves.

## Together

These are three runs of each build, with kernel links and gateways that still had one carrier each. The three scenarios shared a quiet machine of 32 cores. Times are in ms.

| scenario | figure | before | after |
| --- | --- | --- | --- |
| two large firms begin at far validators, of seven | the first firm's longest wait | 5,111, 5,352, 3,424 | 1,904, 1,839, 1,969 |
| | its p99 from 5 s later | 7,263, 2,863, 3,039 | 859, 891, 847 |
| | the second firm's longest wait | 1,044, 980, 2,761 | 2,141, 1,047, 2,197 |
| | the p99 of 30 small gateways in one lane | 5,023, 4,607, 4,991 | 1,271, 1,199, 1,223 |
| four of eleven are down for 8 s | the median of the whole run | 703, 715, 1,999 | 519, 505, 503 |
| | the longest wait | 11,009, 11,699, 11,311 | **13,409**, 11,883, 11,538 |
| | the p99 from 12 s after their start | 851, 895, 2,671 | 607, 611, 559 |
| five of ten uplinks fall to 16 Mbps | the median of the whole run | 419, 441, 401 | 387, 365, 359 |
| | the thin firm's p99 from 16 s after the fall | 731, 1,591, 3,999 | **5,887**, 1,175, 1,831 |

The two bold runs were not traced.

**Not built: downloads that yield to the firm's own gateway.** On a thin uplink that both share, a validator spent a quarter of it on downloads for others while the firm's payments waited. The mesh cannot see the gateway. It could yield whenever peers say that they have room, but liars could then throttle every thin source.
With gateways that spread their batches, the scenario with thin uplinks kept all its bounds in the one run that was made.

## Wrong guesses

- **Holding the timers at first made the return slower:** 1.7 s in the simulator, against 1.0. The proposals that were under way had timestamps of 8 s ago, for which the restarted validators cannot vote (T2), so everybody waited out a whole new timeout. Their views are now left during the outage.
- **Leaving the first view of all open instances** in any long silence broke two stories of handovers, in which one validator enters an epoch alone and then refused its first proposal. Only views that have had a proposal are left.
- **A trace of real processes** showed leaders being judged unfit at the start of an outage, since peers that die together fall silent a moment apart. Nobody is judged during a hold now. That came after the runs above.
- **Early tips cannot be made to work in the drop,** where every quorum needs a thin voter. We had blamed their pauses. In the simulator with 11 of 32 downlinks at 1.2 times the log's chunks, the median was 604 ms with early tips, without them, and with no pauses, against 396 on a good day.
  A thin voter has few of the chunks, so a cut waits for the slowest lane's certificate either way.

## Does the target fit the quotas?

This is arithmetic for 150,000 payments of 2 KB a second from 40 accounts, at 128 validators on the swinging links of the traces. The log is then 2.5 Gbps.

| what | needed | allowed |
| --- | --- | --- |
| batches a second | 280 as advised, and the hedges | 576 at 90% of the lanes' own quotas, and 115 of the spare ones |
| those of one account | at most 20 | 4.5 to 13.5 in each of its 12 lanes, with a burst of a second |
| bytes | 2.5 Gbps | 6.6 Gbps in the worst second, with offers to everybody, 90% of each uplink, and 115 Mbps of quota a lane |
| a batch | 1.1 MB on average | 4 MB, on an uplink of 100 Mbps or more. On one of 25 Mbps, 1 MB is advised. |
| a voter's downlink | 58 Mbps for all chunks | The 86th best has 78 to 124 Mbps. |
| a voter's chunk store | 7.3 MB a second | The default of 1,024 MB holds 140 s, so its archive must take 630 GB a day. |

So the quotas are not the limit. **The downlinks are close to it.** Only 46 to 73 have three times the chunks, so the others are left out of some batches (D3), and early tips will gain as little as in the drop. That was not run.
