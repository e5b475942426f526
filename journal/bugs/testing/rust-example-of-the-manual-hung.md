# The manual's example of a pipeline hung

**Found by** an independent test of the clients.

**How it showed.** With 10 transactions the example never ended. With 300,000 of 250 bytes it reported no save at all.

**Cause.** It never dropped its `Sender`, and it sent everything before it took any save. Room comes back only in `Saves::next`, though the comment on `pipeline_bytes` said that saving is enough.

**Fix.** The example sends from a task of its own, and both comments say what counts. Giving room back at the save would leave the queue of saves without a bound.

**Test.** `the_manuals_example_ends_though_it_sends_more_than_a_pipeline_holds` runs the example's calls, and fails if the manual's text differs from them.
