# Early tips in the drop

**The views that failed long after a third of the links had collapsed were a bug: a voter waited for ever for a digest that nobody would send it. Beside that fix, a leader now times its early tips while voters need certificates, and a validator that is left behind no longer fills its own link.**

## The problem

`drop-32` passed in one run and failed in the next, with a p99 of 1,019 or 2,335 ms. In the bad runs a second leader failed about 10 s after the drop. `drop-128` had a p99 of 3,951 ms, and one thin validator never caught up ([the tables](../../where-the-time-goes.md)).

A traced run of `drop-32`, cut to 50 s, had three such failures. Each began with a proposal that had early tips, and whose lock certificate came after 1.7 s. That is the 1.5 s after which a view's messages are sent again, and one round trip. So no link was slow. Somebody was waiting for a message that was never sent.

## The bug

A proposal names each tip by its lane and height, and the voter fills in the digest (A1). A voter kept the digests of unordered batches, and of the last eight tips *that a block had ended on*.

1. After a failed view, two leaders take turns for a few seconds. One proposed lane L up to height h, as an early tip.
2. The other's block, which came first, took that lane beyond h. So h was neither unordered nor the end of a block, and a thin voter that had not got its chunk could never name it.
3. The voter asked for the cut. A leader does not answer a question about early tips alone, since the chunk is likely on its way.
4. The leader then sent all certificates of those lanes, which the voter dropped as already ordered. It did not ask again.

With f + 1 thin links, every quorum needs one thin voter, and all eleven were stuck alike. The leader had every certificate, so it did not withdraw, and it was deposed instead. Its successor's first early proposal did the same.

Two rules changed, and either would have ended this case:

- A voter keeps the digest of every batch that the last W blocks took.
- A leader that is late repeats its proposal to those that have not voted, in place of sending them certificates. Each asks for just what it lacks, and is answered with the cut. That also deletes a burst of a hundred certificates into each thin link.

## When to propose a tip that some voters cannot vouch for

A thin voter gets few chunks, so it votes only when it has the certificates. A proposal with all early tips then waits for its slowest lane, and is so late that early tips are paused most of the time.

These are single runs of `drop-32`, cut to 50 s, with links in the kernel. Other work kept the machine full, and the lab had priority. The waits are in ms, from the first offer to the block at the median, 10 to 35 s into the drop.

| | failed views after the drop's first seconds | offer to block | saved, p99 over 6 to 50 s | the same from 10 s into the drop |
| --- | --- | --- | --- | --- |
| before | 3 | 620 to 2,350 | 3,023 | 3,103 |
| the bug fixed, with all early tips | 0 | 645 | 1,575 | 1,103 |
| and tips whose certificate is expected within 1 quorum round trip | 0 | 630 | 1,711 | 1,011 |
| **within 1¾** | 0 | **595** | 1,663 | 1,031 |

The fourth column is the drop's first two seconds, which differ from run to run by more than these rows do. So timing the tips gains about 50 ms at the median, and nothing at the p99.

Our guess had been that one round trip would gain 130 ms. It gained 15. With certificates alone, the leader's quorum is the three near regions, thin voters included, and a round takes 135 ms. With any early tip the thin voters are late, so the quorum takes in the far region, and the round takes 235 ms. Once that is paid, the tips may as well be that much earlier.

The leader needs no feedback to know when to do this. It counts the peers that have room for all chunks (D3), so a new leader starts right.

A dictated cut also no longer counts for the pace of proposals. After a view change, that had held the first fresh cut back by 120 ms.

## A validator that is left behind

A validator that lacked a decision asked f + 1 peers for its proof five times a second, and twice as many peers for 16 whole decisions at each timeout. At 128 validators the proofs take 1.8 Mbps, and one answer with decisions has 190 KB. So on 10 Mbps each late answer made the next ones later.

That haste exists so that liars cannot keep a needed voter behind. But a validator that is over W blocks behind is not needed: the others have gone on without it. If its link is thin, it now asks for no proofs, and has one request for decisions open. It also asks again as soon as that is answered, where it used to wait.

The first version did so on any link, and the story `validators_that_a_leader_leaves_out_keep_up_with_its_blocks` rightly failed, with a wait of 3.5 s. A leader's victims are needed by nobody, but their own clients wait for them, and half of the peers that they may ask are liars.

## A chunk that came too late

A voter does not vote on a batch that is ordered already, and since V8 not on one whose certificate it has verified. It said nothing then. The owner saw an offer that stayed unanswered, took the voter for stuck, and sent it nothing more that it could have answered. The trial after 13 s went into a connection that had been idle, and was often late again.

So one slow start on a path of 328 ms left eight voters without one lane's chunks. They could not vouch for its early tips, and every proposal waited for that lane's certificate. In one run of `drop-32`, the good day before the drop had 570 ms from offer to block. A voter now says that the chunk came too late, and the next run had the usual 380 ms. The owner believes that only of a batch that needs no more votes, so a liar gains nothing by it.

## Spare voters among the thin

In a traced run of `drop-128`, certificates took 500 to 750 ms from the second to the sixth second of the drop. We had blamed the thin voters, but the first of them voted after 90 to 190 ms. Only three or four were asked, so each certificate waited for nearly all 85 fast validators, of which some had lost 60% of their processors. An owner now gives a chunk to up to n / 20 thin peers beyond a quorum. That takes a fifth of a link of 10 Mbps. Its gain was not measured by itself.
We began with n / 12. Among 16 validators that is one more of six thin peers, and the fast homes' p99 in `third-slow-shallow-16` was 2.3 s with it and 1.8 s without, in one shortened run each.

## A liar that kept one instance in four

The new timing made the story `liars_that_give_a_leader_no_votes_are_not_handed_the_lead_again` fail. We blamed the choice of successor, and then the pace of proposals, and both guesses were wrong. The old code failed it too, for three of four other seeds, so the story had passed by luck.

- After a failed view, the W open instances can go to two leaders, and each then names itself. A liar that hides its decisions was suspected only after 2W + 1 proposals with no commit certificate at all. With one or three instances in four, it showed an old certificate often enough, and stayed for 20 s. Now only a certificate that comes in time counts.
- The complaint of a deposed leader that is named once more reached 2W ahead. It ended seven views of two honest leaders, and banned one of them. It now reaches W beyond that leader's last instance.

| the last block that a liar led, in runs of 40 s | four seeds without relays | four with |
| --- | --- | --- |
| before | 21, 136, 140, 223 | 25, 25, 25, 25 |
| with the changes above, and the shorter complaint | 145, 162, 162, 166 | 71, 209, 212, 222 |
| **and with certificates that must come in time** | 26, 26, 26, 26 | 26, 26, 26, 26 |

Without relays, a certificate's median wait fell from 480 to 840 ms to 480 to 640.

## All changes together, on one machine

19e50f52 and deb030e0 ran in turn on 32 cores, three times each, with both scenarios whole. The later build has all of this page, and also the new choice of lanes, the rules on overload and fewer syncs. A bold figure misses its bound.

| ms | 19e50f52 | deb030e0 |
| --- | --- | --- |
| `drop-32`, the median | 711, 723, 715 | 627, 615, 639 |
| its p99 from 10 s on | 1,991, **2,591**, **2,511** | 1,631, 1,655, **2,079** |
| its p99 from 10 s into the drop | **1,751**, **2,735**, **2,655** | 1,415, 1,039, **2,175** |
| stolen meanwhile | 0 to 1% | 5%, 3%, 6% |
| `one-account-24`, the p99 of its load "many" | 1,159, 1,167, 1,463 | **1,631**, 1,367, 1,455 |
| the p99 of its load "large" | 767, 779, 791 | 1,327, 1,135, 1,087 |

So the drop still fails one run in three. **One large account has become slower,** with almost nothing stolen, and that is not traced. The new choice of lanes is the first suspect, since the scenario missed its bound when that alone had landed.

## Not built

| idea | why not |
| --- | --- |
| A proposal with two cuts, one with the early tips and one without. | Both could get lock certificates in one view, and a view change could not tell which was committed. That needs a new agreement. |
| Vouching in the commit round, and not in the lock round. | A lock could then dictate a cut whose batches nobody has. |
| The same leader for the view after its own withdrawal. | A dead leader would then cost two views. |
| Withdrawing sooner. | The wait is already about what a view change costs. In two of the three runs above, the lock came within 250 ms of the withdrawal. |
| Decisions with compact cuts and no headers, which are 25 times smaller. | One request at a time needs only the 1 Mbps that the headers have. |
