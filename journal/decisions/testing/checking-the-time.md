# Checking the time against the simulator's true time

**The problem.** The rules T1 to T7 had been modelled without messages, views or disks. They make four claims: the time is never
over 0.5 s ahead, no entry is backdated, a checked block was recent, and each beat takes 10 s. The simulator's main seeds ran
protocol 1, which has no time, and the new release cannot order under that.

## What is checked, and where

| option | what it notices | |
| --- | --- | --- |
| Check only blocks against the four claims. | A broken rule only if a whole quorum breaks it at once, and a liar is there to use that. | kept |
| Check each honest vote too. | The first validator that skips a wait. | added |
| Take a vote's time from when it leaves. | A slow disk makes a timely vote look over 2 s late. | rejected |
| Take it from when it is signed. | The signer that records statements needs only the true time beside each. | chosen |

The bounds are written a second time in the simulator, and so is T7's verdict, so that a changed constant fails. A validator is held
to "not too early" only if its clock has never been ahead, and to "not too late" only if it has never been late. A clock that is right
now is not enough, since the count remembers a wrong one.

Ten rules were taken out, one at a time. Each failed a story, and the per-vote check was the first to notice five of them.

| taken out | noticed by |
| --- | --- |
| a lane vote's wait, a lock vote's wait, the refusal of an old cut, of a leader's cut without a timestamp, of a timestamp in an asynchronous view | the check of single votes |
| the wait for a beat; all doubt | the checks of blocks and heads |
| f + 1 peers, as against f; voting by a seconded count; the carrier's wait | a story's own assertion |

The lie `false-clock` confirms ever other readings to the liar's real orderer, which then signs them into its batches and cuts. That
needed no forged proposal. A timestamp that is missing or out of place comes from the rival cuts of `equivocate`.

## Old stored data without the old protocols

Legacy slots, releases, untagged archives and unsigned payments exist only in blocks of protocol 1.

| option | |
| --- | --- |
| Keep disks that c7995528's simulator wrote. | Modelled signatures use Rust's default hasher, which may change. Each story would have one history for good. |
| Write old blocks, chunks and archives by hand. | That is a second orderer. |
| Let today's orderer run a first epoch whose charter says protocol 1. | Chosen. Core still makes the old forms of blocks and leaves, and only a real node refuses such an epoch. |

The price is that the owners' headers in that epoch have timestamps. Unsigned payments that count are now ordered only on a calm
network, and no cut-over happens amid random faults.

## What it found

- **An idle lane's first tick slowed the busy lanes.** It needs an opening below it, and the opening counted as a sign of a busy lane.
  A light lane beside a heavy one fell from 15 batches a second to 10 for 2 s, and got 50 batches in 4 s in place of 60. The first guess
  was that the two measured windows differed in the heavy lane's fading weight. Counting by the second showed a dip at each beat.
- **Over f wrong clocks need not run at once.** A draft of one story had two operators confirm a clock that was a year ahead. One of those validators
  stopped, a third then leapt alike, and the log's time followed. That is outside the assumption. The likely way, which was not traced, is that
  the stopped validator's last pong still counted as a peer's word, and its vote for a batch still stood.
- **Beats take 12 to 13 s while every clock is in doubt,** against about 11 s otherwise. That only makes keys live longer.
- **One story had passed by luck.** It wanted a checkpoint within 30 slots of the log at one moment. Over eight seeds the lag is
  greater at 16.9% of all moments before protocol 5, and at 16.8% with it. The story now judges all moments.
- **The checker itself leaked.** It noted the timestamp of every proposal, also of a flood for the far future, and failed the story that measures the heap.

Every seed now gives another history. So the tests that replay a single seed no longer reach the bugs for which they were kept.
