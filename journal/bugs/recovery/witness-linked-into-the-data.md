# A witness could be a link into the data folder

**Found by** an independent test that held a record of clients' requests against the promises.

**How it showed.** `witness.folder` was a link to a folder in `data/`. A restore put both back, and the log forked.

**Cause.** The check went by the name alone, because resolving links hangs on a dead mount.

**Fix.** Links are resolved on another thread, at the start and at each reading. Off loopback the folder must also be on another file system. [An exact witness](../../decisions/recovery/an-exact-witness.md) has the design.

**Test.** `a_validator_does_not_start_without_a_witness_that_is_apart_from_its_data`.
