# Reading back made a validator stop voting sooner while its bucket was down

**Found by** [a review of the reading back](../../reviews/breaking-the-stores-and-the-witness.md), run by a model.

**How it showed.** With a whole log of 16 MB and a chunk store of 96 MB, 0.4.0 voted for 158 MB during an outage of its bucket. With rule S12
it voted for 41 MB.

**Cause.** The chunk store evicted only at 10/16 of its budget, so it was mostly filled with chunks of thinned slots. Those may now go only once
the bucket has given them back.

**Fix.** With a bucket, they leave from 2/16 of the budget on, while it still answers. To drop them unread during an outage would have
restored all the room, but a bucket that is lost for good looks just like one that is down. The store finds such segments without reading them: it
notes where the ordered slots end, and waits until the log is thinned that far.

**Cost.** The same trial now saves 122 MB. Up to 2/16 of the budget, or the chunks of twice the whole log if that is more, still cannot go during an outage. Peers and readers get more of
the recently thinned chunks from the bucket and not from the disk.

**Test.** `chunks_of_thinned_slots_leave_room_to_vote_while_a_bucket_is_down`.
