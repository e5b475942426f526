# A new witness hid an old disk

**Found by** an independent test that held a record of clients' requests against the promises. A test of the nodes showed the same with a new bucket.

**How it showed.** Backups were copied over two validators' files, and the operator then added a witness, as the manual advised. Both voted at once, and the log forked.

**Cause.** The trail was read only if there was no witness, and an empty witness was believed.

**Fix.** The trail is always kept and judged. The journal names its witness, and the former is asked at a change. [An exact witness](../../decisions/recovery/an-exact-witness.md) has the design.

**Test.** `a_witness_that_is_added_after_a_restore_does_not_hide_it` and `all_witnesses_can_be_changed_at_once`.
