# A read of the scrub that hung stopped thinning and uploads

**Found by** a model's search of the code for required work that waits for an optional source.

**How it showed.** In a test of the store, a log stayed over its budget for as long as one read of an old pack hung.

**Cause.** One thread scrubbed, listed, thinned and copied. A shard listed and repeated failed reads on the thread that uploads.

**Fix.** The scrub and the listing have a thread of their own, at a shard too. No deletion has rested on their order
since [each copy is read back](../../decisions/storage/reading-back-before-deleting.md).

**Cost.** One more thread.

**Test.** `thinning_goes_on_while_a_read_of_the_scrub_hangs`.
