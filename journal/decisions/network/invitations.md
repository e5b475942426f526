# Only invited peers may send answers

**Among 128 validators, f liars now get 75 Mbps of most links, where they had 119. A leader's link is no better off.**

## The problem

[Liars can fill a link with bytes that nobody asked for](../../bugs/network/unasked-bytes.md). The largest part of a peer's rate is for answers and forwarded certificates: 156 of 241 KB/s on the control connection at n = 128.
Every peer had it all the time, though few need it at once. Telling them apart had been turned down, since both ends would have to agree on who leads.

They need not. The receiver knows whom it has asked and when it has proposed, and the connection's burst of 2.7 MB covers what comes early or late.

## The rule

A request for a large answer, or a proposal, *invites* its receiver for 5 s (M5). An invited peer has the limits that it had before. Any other is also held to a lower rate, with the same burst in bytes.
Nothing changes on the wire, so peers may run 0.3.0. These are the Mbps that f liars may sustain, by arithmetic, with lanes of 1 MB/s:

| validators | 16 | 40 | 64 | 100 | 128 | 256 |
| --- | --- | --- | --- | --- | --- | --- |
| before, and still if all are invited | 63 | 64 | 80 | 102 | 119 | 199 |
| if none is | 47 | 51 | 58 | 67 | 75 | 110 |

## What was tried

We replayed the simulator's control messages through the rule, before building it. Each row is one run of 10 s, with 128 validators on four continents. That model left no rate for proofs and old acks, so liars had 64 to 117 Mbps in it.

| case | liars' Mbps at the median honest validator | honest ones that led in the last 5 s, of 86 | most of the burst that an honest peer used |
| --- | --- | --- | --- |
| no fault | 64 | 4 | 2.7 KB |
| 42 lanes keep their offers and certificates from 42 validators | 72 | 4 | 3.5 KB |
| a validator is cut off for 5 s, and catches up | 64 | 4 | 2.7 KB |
| liars claim a newer block, and **every** request invites | **117** | 7 | 2.6 KB |
| they do, and a request for proofs does not invite | 64 | 4 | 2.6 KB |
| the same, and the leader is cut off | 65 | 6 | 2.6 KB |

**Our first rule gained nothing** against a liar who knows it. Whoever claims a newer block is asked for proofs by everybody, up to five times a second. Proofs are small, so the lower rate now has room for them, and for acks on old blocks.
Without the acks, the sum of an honest peer's messages exceeded it at n = 1,000.

| not built | why |
| --- | --- |
| One pool for all peers, shared fairly | Beside f greedy liars, an honest leader gets the same small part as from a fixed rate. |
| Send answers on the bulk connection, under credit. | It changes the protocol, and a vote would wait for downloads. |

## On real processes

Five liars of 16 flooded three validators for 50 s, under 200 transactions a second. Dev builds with and without the lower rate ran side by side, three times, on a saturated machine. No promise broke.

| | without | with |
| --- | --- | --- |
| control connections, mean Mbps of all downlinks | 8.9, 9.1, 8.6 | 7.3, 7.1, 7.3 |
| p50 of saving, ms | 671, 783, 1,783 | 775, 811, 1,503 |
| p99, ms | 1,375, 1,303, 5,567 | 1,423, 1,711, 9,727 |

**The p99 was higher in each pair, and we did not trace why.** It may be noise. These liars also vote, and their votes now wait longer behind their own garbage. It should be measured again on a quiet machine.

## What is left

- A leader invites everybody, since any peer may forward all the liars' certificates to it (V3). In asynchronous views everybody proposes. Less would take a rule by which only some peers forward each certificate.
- While no block comes, a validator asks ever more of those that claim one for decisions, and so invites the liars.
- The bursts are unchanged, and so are the first seconds of a flood. Links below 75 Mbps can still be filled.
- Liars can also have junk ordered. With these quotas, 42 of them add 336 Mbps for whoever downloads the whole log.

`liars_among_256_leave_80_mbps_too` is therefore still expected to fail. No processes were run with 128 validators.

## Tests

`net/src/connection/tests.rs` has the two rates, `node/src/peers/tests.rs` the arithmetic for liars and honest peers, and `sim/tests/stories/invitations.rs` shows which messages must invite and which must not.
