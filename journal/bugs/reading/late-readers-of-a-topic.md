# Late readers of a topic never caught up (partly open)

## How it showed
Under 50,000 payments a second, sixteen readers that started late, each with a topic of its own, fell further and further behind, while one
that was never late kept up.
An independent review found it.

## Cause
A validator keeps the topic indexes of its newest 64 MB. For older slots it read and hashed whole batches again for each reader, on one thread
that they all shared.

## Fix
Judging a batch computes its index anyway, so the whole log now stores an *outline* of that at the end of the batch's own frame. A late reader costs the
outline's list of topics, and its own payments. Files of their own would have needed a recovery, a budget and a thinning of their own. What is read by an outline
is checked against the slot's leaf, so damage can only lead back to the whole batch, and from there to its repair.

Slots without outlines then shared those readers' threads, and after a start even the followers' one thread. So one reader of a bucket that hung held up every reader of a topic.
Now outlines, whole batches and the archive each have a queue, in which each client has one place. Every turn takes at least one slot, so a read with an end reaches it.

What stays is speed. A thinned slot must be rebuilt from peers, and its outline would not spare that. An outline for a batch of very many short topics is larger than the batch, which
would let a liar fill disks beyond its quota. A cache of old indexes helps only readers that are near each other.

## Test
`a_late_reader_of_a_hundredth_of_the_log_costs_the_validator_little_more_than_that` and `sixteen_late_readers_…` in the node's tests, and
`store/tests/store/topics.rs`, which flips every bit of a frame. In one rerun of the first case on a busy machine, the sixteen had caught up when they were first
looked at, after 10 s, and stayed within 5 slots. Without the fix they fell from 1,400 to 3,300 slots behind.
`readers_of_an_archive_that_hangs_…` shows the queues. `a_late_reader_of_slots_without_outlines_…` is expected to fail.

## Cost
Up to a quarter more disk for a batch of payments, within the log's budget, and up to six threads for old slots in place of one. Earlier releases ignore outlines, so the
disk's version stays. Slots that they wrote, slots in the archive and batches with very many topics are still read whole for each reader. A cold disk was not measured.

## Looked at again
A validator's archive has only its own chunk, so a thinned batch must be rebuilt and hashed whatever is indexed. A mirror could archive outlines, but packs are fetched and verified whole, so that would also need reads of ranges and another format.
That is work on speed, and no answer is wrong without it. It was not built.
