# Fixed against adaptive dispersal

*The uplink's controller and the peers' shares of 0.1 have been replaced: see [sharing a link](sharing-a-link.md).*

**The problem.** When f + 1 links fall to 10 Mbps, every quorum needs one of them. All the chunks of
`third-slow-16` are 20 Mbps, so a slow validator cannot take every batch, and each batch must find *one*
slow validator that has room. The baseline offered every chunk to everybody at once, and saved 7,079 of
60,000 tx/s there.

It took five designs. The figures are from `third-slow-16` or a copy with a shorter drop, one run each, so
they show directions and not small differences. Retrieval and the client changed in between too.

| design | commit | what happened |
| --- | --- | --- |
| 1. Skip slow peers, take those needed in turn, one batch in flight | c56483d | With retrieval switched off: 34,000 to 49,000 tx/s. A late certificate made the next batch larger, up to 4 MB, its chunks later, and the hedge sent them to all six slow peers. Batches took up to 3.6 s. |
| 2. Keep to one slow peer, so that batches can overlap; limit batches by how late votes are; hedge gently | b8ab8a3 | With retrieval off: 57,275 tx/s, p99 3.1 s. With it on: 51,356 and 14.1 s. |
| 3. Change that peer only now and then, and probe slow peers less | dc94739 | 45,865 and 48,101 tx/s. No better. |
| 4. Votes that do not depend on the parent | 06d8ae9 | 59,275 and 60,004 tx/s. The backlog now drained, but p99 was still 13 to 14 s. |
| 5. The uplink's rate from what was delivered; retrieval hangs up on a collapsed link | 03ae014, 5f7780d | 59,576 tx/s, p99 1.6 s, on the full scenario. |

**Why the protocol changed (4).** In the starting design a vote needs the parent's certificate, so that one
certificate covers the whole chain. But then a peer that was skipped cannot vote until the batch before is
certified. An owner must either wait a round trip for each batch, or keep to the same slow peer. And keeping
to one put 2 to 4 Mbps on a single TCP connection with a round trip of 350 ms and frequent loss, which could
not carry it. So the chain is now checked where it matters, in the lock vote (rule L5). Any peer can vote on any
batch at once, each batch takes the slow peer that owes the fewest answers, and a hedge helps immediately. It
costs a leader a few more certificates to verify and keep.

**Wrong guesses.**

- *A slow uplink shows as growing delay along a batch.* It does in one queue with one flow. With a connection for
  each peer, all chunks crawl side by side and arrive late together. A 10 Mbps validator believed in 40 Mbps, and
  its hedges filled the other slow links. The rate now falls towards what was delivered.
- *The trouble is in dispersal.* Designs 2 and 3 were tuned against a symptom. The first 10 to 18 s after the drop
  were lost because the slow links were still full of retrieval's bytes, queued at 200 Mbps. It showed only when we
  saw an uplink at 9.5 Mbps whose owner was dispersing at 2. Switching retrieval off for a run should have come first.
- *More hedging is safer.* When votes are late because links are full, a hedge is more of the cause.

**Fixed against adaptive, all else equal.** The fixed side is the dispersal of the baseline (every chunk to every
peer at once, one batch in flight; it is in the history up to 7146135), put back into f0c5436. The adaptive side
is b61a25f. Four machines of 8 cores, one run each.

| scenario | fixed: tx/s, p99 | adaptive: tx/s, p99 |
| --- | --- | --- |
| `third-slow-16` | 38,329, 28.2 s | 59,576, 1.6 s |
| `peers-16`, fast clients | 21,259, 28.8 s | 37,241, 0.6 s |
| `swinging-16` | 100,159, 2.4 s | 100,128, 1.8 s |

Fixed pacing won nowhere, so it is not a setting. What adaptive pacing costs is redundancy: a batch may have just
the q holders that the promises need, where it had nearly n.
