# The lab pays through real gateways

The lab made its own envelopes and sent them through the client library. So it never met the faults of the gateway, and the main job failed there: 57 of 128 gateways stopped answering in a drop
that the lab's clients survived. The code comes from the unreleased build babd862, whose [page](measuring-through-gateways.md) has the reasons. This one has what differs.

**Ported, and not merged.** That commit also changes what is hashed, and deletes a stored format. Its mirrors, signers, client weights and rude clients are left out. So is its
harsher model of a full uplink, since that would change what every existing scenario means. The scenarios of the main job need mirrors, and are not here yet.

**`Submit`, and not `Pay`.** babd862 added a call whose answers come in any order. A chain settles its keys in order anyway, and `Submit` is what firms call, so a wait behind an earlier request should count.

**The checker judges outcomes.** It could have applied rule X4 to the signed headers by itself, but that would test a copy of the rule. It takes each slot's kind from the validators, who must agree on it.
It then requires that each key is in the batches that count only once, and under the account of the application that made it. An application's answer is summed with its account, so it matches nothing in a stale batch.
The old test, in which a gateway lost its folder and was caught paying twice, now has to pass. Two gateways with exchanged keys take its place as the run that must fail.

## The first runs

[gateway-pacing](../gateway/gateway-pacing.md) has the two scenarios of gateways.

An outside harness, which shares no code with the lab, ran 10 validators on links of 50 Mbps at 30,000 payments a second, and froze one validator for 5 s. Under 190bdfcc that left 69,589 payments unanswered.
We ran it twice, in a debug build. In the first run all its processes had one scheduling share of an overloaded machine, and got 0.17 cores for each validator: 286,159 payments were unanswered 15 s after the end.
With a share for each process, a validator used 0.58 cores, and **none was unanswered**. The p50 was 0.31 s, the p99 0.64 s, and the worst gateway's p99 2.0 s. Payees had 63% of their payments by the end, since
the log is wider than any link there.

Six lies came back too. Each scenario ran once on kernel links, in a debug build, on a machine that other work kept 68 to 92% busy. All promises held, and every lie was told.

| scenario | saved, p99 | its bound | readable, p99 | its bound |
| --- | --- | --- | --- | --- |
| `liars/lure-16` | 6.9 s | 7 s | | |
| `liars/floods-16` | **4.2 s** | 3 s | **10.2 s** | 5 s |
| `liars/costly-16` | **4.6 s** | 3 s | **7.1 s** | 5 s |

These runs cannot say how much of a miss is the machine's. They have not been traced. `lure` attacks only plain submissions so far, and not signed batches.
