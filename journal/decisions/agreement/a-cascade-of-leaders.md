# A cascade of leaders

**The problem.** When 43 of 128 links collapsed in `real-third-slow-128`, the thin leaders failed, as they should. But then
four leaders with good links failed too, one after the other. The other lanes' median was 5 to 6 s for 9 s, and the p99 was 16 s.

**How we found the cause.** We gave [the model](early-tips.md) lost packets: a share of all that a thin link carries, for 4 s, and a
smaller share afterwards, each repaired as TCP would. Its traces showed four things.

1. Asynchronous views are the slowest of all on such links, since a thin proposer must be among the q that finish. The
   complaint of the last leader view led there, killed views that were one hop from a decision, and held for 2W instances.
2. A thin leader cost a whole timeout, though it knew of its link within about a second.
3. A thin validator could take 2 s to hear q complaints, and no view can change without one of them.
4. After a view change all open instances were proposed at once, with the same cut, and stayed in a bunch.

[V2](../../../docs/internals/protocol.md#leader-views) now leaves the last fit leader only by refusing, skips a leader that says it is thin, and lets f + 1 who
uphold a complaint stand for q. Later views are paced like the first. View changes go to the next leader alone. The bound on liars is still 5T + R.

| model: loss at first, and later | efd6bc1: wait for a block, asynchronous blocks | 29cbfc0 |
| --- | --- | --- |
| 20%, 2% | 1.7 s, 0 | 1.5 s, 0 |
| 30%, 4% | 4.1 s, 5 | 2.0 s, 0 |
| the same, at another moment | 6.4 s, 4 | 2.2 s, 0 |
| 40%, 8% | 6.8 s, 4 | 4.9 s, 4 |
| no loss, but 42 liars: p99 from sealing, three seeds | 3.8 to 4.2 s | 4.1 to 4.2 s |

Waits are means over the 11 to 13 s after the collapse, of one run each. The last loss is at the edge: one version on the way had 2.4 s and
no asynchronous block there. On 28 machines b841d94, with a mesh that had meanwhile learnt to lose fewer packets, gave the other lanes a median of
3.4, 2.5 and 2.8 s in the first three spans of 3 s, and a p99 of at most 5.4 s. **The limit is 5 s.**

**What is left.** The first stall is still 3 to 4 s. A complaint covers all earlier instances, so a thin leader of a later one cannot be
skipped while a fit one is at work before it. And a validator that refuses on its own (V3) takes its vote from a bare quorum, so that the others must wait until they refuse too.

On the way, one run with liars had a p99 of 7.3 s. An honest leader had handed the lead back to a liar that hid decisions, the next in
the rotation lied too, and a lagging validator's short complaint had wiped out everybody's overdue time. 29cbfc0 mends the last of these. That history did not
come up again, so we do not know by how much.

## Wrong guesses

- *View changes to the next leader alone will be enough.* With only that and early tips it was worse, 8.3 s against 3.5 in one run: thin
  validators had been leaving views on f + 1 view changes, and now had to wait for q complaints. Hence *upheld*.
- *A timeout that follows the owner's dispersal times.* They did rise, to between 0.9 and 2.6 s. But liars can raise them too. Whatever they
  cannot is set by the best of the thin links, which looks well. We dropped this on paper.
- *Ask one proposer at a time for certificates.* On thin links it cut those answers from 1.0 to 0.3 Mbps, and the wait by 6%. But a
  liar could take every turn by repeating its proposal, and even fair turns would let liars draw a view out. 1284eaf took it out.

## The asynchronous path

| model with no leader views: mean wait for a block | efd6bc1 | since b841d94, which verifies lock certificates together |
| --- | ---: | ---: |
| a good day | 1.8 s | 1.7 s |
| a third of the links thin, with loss | 3.6 s | 3.3 s |
| 42 dead | 4.1 s | 3.8 s |

It takes 0.4 of a core and 2.9 Mbps, so neither pairings nor bytes are its limit. On a good day half a second is the wait for the next
instance. With a bare quorum it is lost coins: a third of the views elect a dead winner, each such view takes 1.5 s, and later
blocks wait behind it. The p99 there is 8 s, and **we have not mended that**. A second coin could draw again among the same commit certificates,
in one hop instead of seven. But the first winner may have a lock, so every validator would have to report on both draws, and a decision would have
to prove that the first had failed. That needs a new proof and a new model.
