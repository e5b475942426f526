# A rationed application still filled the audit disk with its refusals

**Found by** [an independent test, run by a model](../../reviews/testing-tails-and-the-seals-memory.md). It retried after each 503, as that answer says. Its 190 KB of refusals a minute stopped the other application after four minutes on a disk of 8 MB.

**Cause.** Only attempts that were received counted towards an application's share.

**Fix.** The line of a refusal counts too. If it has no room, it is counted as `omitted` in the caller's next one. All strangers have one share between them.

**Cost.** A rationed application's refusals have no lines of their own.

**Test.** `the_refusals_of_a_rationed_application_leave_the_others_their_room`.
