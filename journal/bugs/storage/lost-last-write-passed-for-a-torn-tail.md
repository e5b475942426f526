# A lost last write passed for a torn tail

**Found by** reasoning. The manual listed it among what is not noticed.

**How it showed.** A segment's mark is synced only by the next sync. If a power cut takes the mark, and the last frames
are damaged before the next start, that start cuts them off in silence.

**Cause.** One sync cannot do better: a power cut during it and damage after it can leave the same bytes. So a second
durable write has to know of the first. Most writes have one:

| the last write to | is known to |
| --- | --- |
| chunks, blocks or own batches, in a commit | the journal, which is synced after them |
| the journal | the witness, before any vote or acceptance leaves. What leaves sooner may be forgotten (K7). |
| the log's end | the list of losses, before a slot is served |
| backfilled blocks | the chain, which then has a gap |
| a shard's slots | its coordinator, which asks again after each start |
| **chunks that an eviction has copied** | nothing until the next commit, although their segment is deleted |
| **a repaired slot** | nothing, although it leaves the list of losses |

**Fix.** The last two now sync the mark before they go on. Syncing it in every commit would have doubled the syncs that a
vote waits for, and would have shown nothing that the witness does not.

**Cost.** One sync for each repair, and for each eviction that copies.

**Tests.** `chunks_that_an_eviction_has_copied_do_not_pass_for_a_torn_tail` and
`a_repaired_slot_does_not_pass_for_a_torn_tail`.
