# After a slow spell, a gateway kept to one payment a batch

**Who found it.** An independent test of the gateway, run by a model. No release had it.

**How it showed.** A gateway paid 260 payments of 20 KB a second, and its syncs took 0.7 s for 30 s. It then paid about 50 a second until it was restarted. Nothing was lost.

**The cause.** [Timed uploads](../../decisions/gateway/batches-sized-by-their-lanes.md) shrink a batch to 32 KB at the least, but only uploads of 30 KB or more were timed. Whole payments often fill less. So nothing was timed again, and the usual time never faded.
The times were slow because they begin before the batch's sync, which is still so. A slow disk therefore makes batches small while it lasts.

**The fix.** Uploads are timed from 16 KB on, which every full batch has. The usual and the quickest time fade with a half-life of 10 s while nothing is timed.
To forget both at once after 10 s was tried first, and one story of the model then missed its longest wait, with 3,105 ms against 3,000.

**What it cost.** Nothing that the model shows.

**The test.** `batches_grow_again_after_a_slow_spell_whatever_the_size_of_a_payment`, which had waits of 9.6 s before.
