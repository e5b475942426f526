# Each feedback loop, switched off

**The problem.** Each loop that steers the system is one more thing to understand, and to go wrong. So each needs a case that gets worse without it.
This page has those cases, or says that we have none. [The manual](../../docs/internals/tuning.md) lists today's loops, and [loops-that-stay](../decisions/network/loops-that-stay.md) has an attempt in the simulator.

Rows that link to a page were added later, and have that page's figures. The scenarios of the others are in [scenarios/ablation](../../scenarios/ablation), and the names in brackets are
off switches that the product does not have. Their patch applied at b13d757, and is in the history of `checks/ablation`. Figures are **single runs**, or two where two are given, with kernel links and
16 validators, at f509c45 or 392db4e. Times are in seconds, and a p99 is to the receipt unless it says *readable*. The machines
were busy, at times saturated, and the p99 of equal runs differed by up to a factor of two, so trust only large differences. *Model* is a test in
`crates/net/tests/pacing`. The rows on agreement and the client are from [leaders-that-lie](../decisions/agreement/leaders-that-lie.md)
(the simulator) and [failover](../decisions/clients/failover.md).

| loop | measures | sets | constants | case | with it | without |
| --- | --- | --- | --- | --- | --- | --- |
| **The link** | | | [pacing](../../crates/net/src/pacing/parameters.rs) | | | |
| 1. The estimate (`estimate`) | the queue that most paths share, and what is delivered | the budget of each direction | `FULL`, `DRAIN`, `BACK_OFF`, `FLOOR`, `GROWTH`, `CAUTION`, `USED_UP`, `BRIEF`, `FORGETTING`, `UNTESTED`, `CAPACITIES` | `drop`: tx/s | 68,624 and 63,784 | 11,809 |
| its second signal (`loss`) | resent packets or late chunks on half of all paths | the same | `LOSS`, `SOCKET_SHARE` | `queue-10-ms`: tx/s | 62,051 | 30,332 |
| 2. The credit window (`window`) | each source's rate and round trip | the credit that it may hold | `CREDIT_ROUND_TRIPS` | model, sources that do not use their credit: share of the downlink in use. `drop` and `queue-1-s` show nothing. | passes | 0.03 |
| 3. Backlogged sockets (`backlog`) | each peer's share, and bytes sent that have not arrived | the socket's pacing rate | `BACKLOG`, `SLOWEST_SOCKET`, `NEAR`, `SLOWEST_NEAR_SOCKET` | `queue-1-s`: tx/s, p99 | 60,168, 5.8 | 52,337, 10.0 |
| 4. Acknowledgements (`acks`) | the uplink's estimate | a cap on downloads | `ACKNOWLEDGEMENTS` | model, 2 Mbps up: median queue. `lopsided` and `lopsided-3` show nothing. | under 0.06 | 0.19 |
| the kernel's BBR (`bbr`, for CUBIC) | each connection's rate and round trip | its sending rate | none of ours | `lossy`: readable p99 | 2.1 | 43.3 |
| and [its restarts](../decisions/network/restarting-bbr.md) (the setting `restart_bbr`) | whether a socket has unsent bytes | a fresh start of BBR | `BBR_RESTARTS` | `main-job/good-day-32`: p99 | 0.64 | 0.83 |
| **Retrieval** | | | [retrieval](../../crates/protocol/src/policy/parameters/retrieval.rs) | | | |
| 5. Sources' rates (`source-rate`) | what each sent while it owed something | whom to ask | `MEMORY` | `lopsided-3`: the slowest reader's Mbps. The readable p99 shows nothing. | 16.9 and 18.3 | 8.0 and 6.7 |
| 6. Resting late sources (`rest`) | missed deadlines | who is asked last, and for how long | `TIMEOUT`, `REST` | `bad-sources`: readable p99 | 1.6 | 3.4 |
| 7. The pace (`pace`) | what all sources send together | how much is asked for, and what is late | `FIRST_PACE`, `AHEAD` | `lopsided`: readable p99 | 3.0 | 7.6 |
| **Dispersal** | | | [ordering](../../crates/protocol/src/policy/parameters/ordering.rs) | | | |
| 8. Voters' delays (`voter-delay`) | how late each peer's votes are | who gets an offer first | `MEMORY`, `OVERDUE`, `LOST` | `mute-voters`: p99 | 2.9 | 5.2 |
| 9. Thin voters (`thin`) | a peer's downlink, and the log's rate | its share of the batches | `CHUNKS_SHARE`, `OPTIONAL_SHARE` | `drop`: tx/s | 68,624 and 63,784 | 37,851 |
| 10. Hedging (`hedge`, for a wait of 2 s) | missing votes | offers to more peers | `HEDGE_AFTER` | `pausing-voters`: p99. `mute-voters`: p99 | 2.2; 2.9 | 3.4; 3.9 |
| [Bursts](../decisions/network/pacing-bursts.md) (the setting `pace_bursts`) | how the votes' delay grows along a batch's offers | the rate of offers | `QUEUE`, `IN_A_ROW`, `GROWTH`, `VOTES_WITHIN` | six of twelve owners on 33 Mbps, at n = 32: p99 | 0.84 | 1.10 |
| 11. The batch limit (`voters-take`) | late certificates | the largest batch | `LATE`, `SMALL_CHUNK_BYTES` | `thin-voters`: tx/s. But `thinner-voters` is better without: 28,274 against 22,677. | 36,850 and 37,035 | 30,330 and 31,080 |
| 12. A late order (`late-order`) | the age of the oldest unordered batch | the batch interval | `ORDERED_WITHIN`, `LONGEST_INTERVAL` | `crowded`¹: tx/s | 824 and 665 | 241 and 178 |
| 13. Long round trips (`round-trip`) | the round trip to a quorum | the batch interval | `LONGEST_ROUND_TRIP` | **Unclear.** `crowded`¹: tx/s, though the p99 was no worse without. `overload` shows nothing. | 824 and 665 | 542 and 543 |
| 14. Busy lanes (`busy-lanes`) | the lanes in recent blocks, and their bytes | the batch interval | `CLUSTER_BATCHES_PER_S`, `LEAST_SHARE`, `BUSY` | `one-lane`: p50 | 0.055 and 0.047 | 0.069 and 0.058 |
| 15. Heavy batches (`heavy`) | the bytes that wait | a third of the interval | `HEAVY_BATCH_BYTES`, `HEAVY_CHUNK_BYTES` | `heavy-lanes`: p50 | 0.061 | 0.107 |
| **Agreement** | | | [ordering](../../crates/protocol/src/policy/parameters/ordering.rs) | | | |
| 16. [Overdue time](../decisions/agreement/a-tighter-clock.md) (the setting `tight_clock`) | how long certificates wait for a block | when to complain | `SLACK` | a leader that is always a little late | complained of | never |
| 17. Silent leaders | unanswered pings | which views to skip | `SILENT` | the best region dies: p99 | 2.95 | 4.68 |
| and [roll calls](../decisions/agreement/roll-calls.md) (the setting `roll_calls`) | how long the leader has been quiet | when to ping, and which views to skip | `QUIET`, `ABSENT`, `CALM` | the best region of 128 dies in the simulator: stall | 1.56 | 2.80 |
| and thin ones | each leader's word on its uplink | the same | `THIN` | **Not measured alone.** With [three other changes](../decisions/agreement/a-cascade-of-leaders.md), a third of 128 links collapse in the simulator: mean wait for a block | 2.0 | 4.1 |
| 18. Asking for proofs | peers' claims to be ahead | requests to f + 1 | `GRACE` | `hide-decision`: p99 | 2.78 | 5.09 |
| 19. The timeout | how long asynchronous views take | a leader's time | `MEMORY`, `LONGEST_DELAY` | syncs of up to 0.4 s: p50 | 2.97 | 3.52 |
| 20. Naming a leader, and the pause after a failure | reported round trips, failed views | the next leader | `MARGIN`, `LEADER_BYTES`, `MEMORY` | `hide-decision`, without the pause: blocks that needed a later view | 38 | 80 |
| 21. Growing bans | failed views | who may lead | `LONGEST_BAN` | the same, for 500 s | 81 | 155 |
| and [early tips](../decisions/agreement/early-tips.md) | how soon certificates follow chunks, late votes, withdrawals | which lanes a leader proposes early | `PROMPT`, `EARLY_PAUSES`, `RELAPSE`, `LONGEST_BAN` | a good day at 128 in the simulator: mean wait for a block | 0.44 | 0.73 |
| and [relays](../decisions/agreement/relays.md) (the setting `relays`) | reported round trips and uplinks | who gets copies of votes | `NEAR`, `FAR`, `SMALLEST_REGION`, `MOST_RELAYS` | a good day at 128 in the simulator: p50 | 0.48 | 0.53 |
| **The client** | | | [routing](../../crates/client/src/routing/parameters.rs), [window](../../crates/node/src/port/submissions/window.rs) | | | |
| 22. The send window | each stream's part of the queue | what it may send | `WINDOW_EVERY`, `FILLED` | **No gain in rate.** Pinned gateways in a drop, against refusals: tx/s | 41,900 | 41,241 |
| 23. Overflow to a spare | others' room, links and accepted bytes | where the rest goes | `HOME_WAIT`, `THIN`, `SAMPLE`, `FIRST_FLIGHT_BYTES`, `KEEPING_UP`, `STALLED_MS` | an overload of 20 Mbps links, against pinned gateways: tx/s | 57,154 | 53,349 |
| 24. Loss detection | receipts that overtake others | what is sent again, and who is avoided | `LATE`, `LONGEST_WAIT`, `LONGEST_BAN`, `SLOW`, `TRIAL_EVERY` | `real/lost-home-16`: p99 at the hubs | 1.8 | not measured |
| 25. The retry budget | saved bytes | how much may be sent again | `SAVED_PER_RETRY`, `RETRY_BUDGET_BYTES` | a test in which validators keep dying: repeats | at most 108,000 | 155,599, with a budget that leaked |

¹ 40 validators on five processors (`taskset`), with links in user space. The long round trips
were meant for [128 validators on one machine](../decisions/agreement/a-crowded-machine.md). That was not run, so they stay for now.

Plain back-off between retries is not listed. One loop was deleted after these runs: the receiver gave no credit while
old downloads overran its downlink. Without it the p99 of `drop` was 2.9 and 2.8, against 6.1 and 4.8, and that of
`queue-1-s` 4.5 and 3.4, against 6.6 and 4.2. All other figures of the validator were measured with it still in, and before
[the mends that a collapse at 128 called for](a-collapse-at-128.md).

## The count

These are the `const` items in `crates/protocol/src/policy`, `crates/net/src/pacing`, `crates/client/src/routing` and
`crates/node/src/port/submissions/window.rs`. A pair counts once, and numbers in expressions do not count.

| constants | at 73f09e5 | at dbd83bd |
| --- | ---: | ---: |
| retrieval, and the link | 98 | 20 + 26 |
| dispersal and agreement | 58 | 48 |
| the client's routing, and the port's window | 33 | 13 + 4 |
| **all** | **189** | **111** |

That is 59%, where the aim was a third. An independent review counted 17 loops in 0.1. The table has 25, since it gives
a number to whatever can be switched off alone. We did not count 0.1 in that way, so the two do not compare, and we
do not claim that there are fewer. What has changed is that only the first loop estimates a link, and the others read it.
