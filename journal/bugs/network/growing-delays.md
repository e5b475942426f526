# Delays that kept growing stopped downloads for good (partly open)

## How it showed
An independent review reasoned it. In the simulator, a validator whose round trip was as long as all the time so far had not downloaded three small batches after 40,000 s, and had not
filled a gap among its blocks. Every message had been delivered or was on its way. It did get new blocks, since a request for decisions is never given up (O4).

## Cause
A late request was cancelled and its answer dropped. The next round had twice the time, but by then the delay had more than doubled.

## Fix
Once a request's time has been doubled three times, being late does not cancel it, if it is the only such request to that peer. Its search goes on as before, so a silent peer holds nobody up.
The answer still has to name that request and its question (R10), and is checked like any other. It ends no other request, and does not make its source trusted again.

## Test
`sim/tests/stories/growing_delays.rs`. The batches now come within 142 s, and the gap and its batches within 182 s. Both stories failed without the fix.

An answer for blocks could still be timed to come in the pause between two rounds, where it was dropped. Since [the next peer is asked while one has stalled](../agreement/search-that-waited-for-a-dead-peer.md), long rounds have no such pause.
`it_does_so_though_each_late_answer_comes_at_the_worst_moment` shows that. Its scheduler delivered only in those pauses, so it now also delivers once the time has grown eightfold. It still fails on the earlier code. An independent review found it as strict against that bug, but on the present code its last delivery comes at no chosen moment.

## What that left
By reasoning, a scheduler that picks the moment of each late answer could still have the one open request spent, each time, on what that peer does not have.
A fast-forward also drops the answers to an earlier attempt with another target,
which matters only if no peer still has the decisions. And real connections end after a long silence, with all that was under way.

`a_late_answer_about_each_wanted_batch_counts_in_the_end_however_it_is_timed` plays that scheduler. To keep several late requests for each peer only makes it need several such slots.

## A fair queue, which was first rejected
We gave each peer a queue of the different questions that were cancelled while its one late request was open. When that was answered, the oldest was asked again, with no deadline. That took about ten lines.
The test's nine answers were then about the slots 0, 0, 1, 1, 0, 1, 0, 1 and 0, where all had been about slot 0. The queue held at most three questions, and the five stories still passed.

We then thought that it would end the expected failure, and not the bug:

- A control connection ends after about 10 s of silence, and takes the others with it. The test's answers are 260 s or more apart. Whoever controls the network can end each connection first, and the queue's request with it.
- It needs no bound only in that test. Questions differ in their slots and form, so each late round can add some. With a bound, the scheduler again chooses which get a place.
- It gets one answer for each round trip. The first about slot 1 came after 891 s, and where each round trip doubles the time so far, so does each place in the queue.

The queue has since been built, because none of these holds against progress. A network that keeps ending connections delivers no messages, and stops agreement too.
The bound is 16 questions for each peer, and the one about the latest slot gives way. So the earliest wanted slot always has a place, whatever the scheduler does, and then so has the next. And slow is still better than never.
The test failed without the queue, and is now a plain one. The fast-forward is as it was.

## Cost
Each peer may hold one of its 16 requests, with the credit for it, until it answers, reconnects or is no longer needed. That answer may be a duplicate. The wire is unchanged.
