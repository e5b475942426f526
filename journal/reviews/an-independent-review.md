# An independent review

Somebody who had written none of it read `crates/protocol` and `crates/node/src/ordering` line by line,
as a liar would. By then thousands of simulated histories had passed. They could not find what follows,
since the simulator's liars tell the lies that the authors had thought of.

## What was found

Each of the first nine had a failing test before it had a fix. The stories of 1 to 6 are in
`crates/sim/tests/stories/attacks.rs`.

| | one liar, or f, could | because | now |
| --- | --- | --- | --- |
| 1 | **give a validator that was behind a different block** | see below | headers are kept by their whole tip (O2) |
| 2 | **starve an honest lane** for as long as it liked | each *resend* made the owner offer the liar its chunk again, and each offer put off widening the circle | one repeat for each batch and peer |
| 3 | fill the memory of a validator that was behind: 12 MB in the test, with no limit | a stale tip could have any chain of headers behind it | a bound, until the block's turn has come |
| 4 | make a justification cost n pairings, and have honest validators pass it on | its sums could repeat | one sum for each view |
| 5 | make honest leaders look like censors | claims that nobody verifies displaced true certificates, which were then verified and dropped each time that they were forwarded | claims and verified certificates have separate room |
| 6 | turn any one validator against an honest leader | only some validators forward a late certificate, yet all counted the blocks that left it out | a validator counts from its own forwarding (V3) |
| 7 | **stop retrieval**: 0 of 160 slots in 20 s at n = 16, against all in 4 s | a queue was what a third of the *recent* echoes showed, and liars are always recent | R5 |
| 8 | keep a small batch from being retrieved, and so all after it | a false whole batch, sent in place of a chunk, threw away the chunks gathered so far | only who was asked for a whole batch may give one |
| 9 | hold about 10 MB each in send queues at n = 128, by the limits | each queue had a bound, and their sum had none | past 64 MB in all, long queues are reset (M4) |
| 10 | (a disk) panic a start | a stored block's decision was believed | found by [fuzzing](../../docs/internals/testing.md#fuzzing), which is its only test |

**The fork** needed three shortcuts, each sound alone. Voters do not check a tip that is below their
ordered one, since no block will take it (A2). A validator that is behind gathers headers for later
decisions ahead of their turn, and to it such a tip looks new. And the header at height 1 is derived
and not fetched (L8), so it was the one header that nobody held against its digest. A leader could
therefore propose a stale opening with the digest of an honest batch in the same cut. The laggard kept
the derived header under that digest, and later put it in the honest batch's slot, and acked the
result. The first test of this passed, because it helpfully sent the true header along.

2, 5, 6, 7 and 8 were all in code that "affects only speed". A rule that decides *when* to do something
can decide never to, if a peer can restart its clock or undo its progress. Such rules need the same
question as the others: what if f of these inputs are chosen to hurt?

For 7, capping the queue at the (f + 1)-th highest echo was tried first and did not help. A throttled
holder answers *busy*, and then no honest echo comes at all.

## What held up

These were argued through, and not tested any further.

- **Vouching** (L5), both with the parent in the lane vote and with the whole chain in the lock vote.
  A voter's ordered tip is never beyond that of the block before the instance, so k honest validators
  cover every batch that the block takes.
- **Led views.** A decision without a coin does not name the leader, and need not: honest validators
  vote for nobody else, and all take the leaders from a cut's content, also after a jump or a restart.
- **Jumping.** When a block is first skipped, every honest validator that has acked it holds it.
- **The counter and the horizon.** A stamp leaves only after its record, so none that a liar replays is
  ahead of an intact disk. The q others that are asked include an honest acker of block i − W.
- **Cuts as digests.** Whoever voted for a fresh cut keeps it until its block, which then holds it.
- **Distrust.** No way was found to make an honest validator pass on something false.
- **Numbers.** Times and counts from peers are clamped or saturate, and ids are checked at the door.
- **Accepted batches** leave the owner only with a slot, or sealed again, also across jumps.

## What is left

- **Favours are counted in requests, not bytes.** Each liar can ask for about 48 blocks a second on the
  control connection, which is not paced: by estimate 1 MB/s at n = 128. f of them could crowd a slow
  uplink that way, as they can a slow downlink by simply sending. It costs speed, and was not measured.
- **Serving is shared by turns, not by work.** A request may name 1,024 slots, or a chunk that must be
  coded again, and counts as one.
- **A liar that is near, reports its chunks' arrival and never votes** stays among the peers that an
  owner asks first, so batches wait for the circle to widen.
- **A validator that learns of its old disk only while it is voting** closes its instances at the next
  poll, and so might answer a message that came together with the last word of its recovery. It had
  voted on that disk already, and so counts among the f in any case.
