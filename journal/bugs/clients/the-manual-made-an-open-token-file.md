# The manual's command made a token file that was refused

**Found by** [an independent test, run by a model](../../reviews/testing-tails-and-the-seals-memory.md). With the usual umask, `tidelog token … > auditor.token` makes a file that every user can read.

**Cause.** The command stood in a comment of an example, and was overlooked when such files came to be refused.

**Fix.** It sets `umask 077`, as the other page with that command does.

**Cost.** None.

**Test.** None of its own, since only a comment in the manual changed. `credentials.rs` tests the refusal.
