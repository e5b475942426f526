# A restart forgot which payments were exposed

**Found by** the design of [the lease on the parties](../../decisions/gateway/a-lease-on-the-parties.md).

**How it showed.** A payment was uploaded for a former list of parties, and its answer had `Tidelog-Exposed`. After a restart its retry lacked that header.

**Cause.** The note was only in memory, and the log does not show what was uploaded.

**Fix.** The folder's file `exposed` has the pending keys that were sent for a former list, and the positions at which such keys have counted. It is replaced before the write that makes it matter: the next signed batch, or the link. Keeping only the positions would have missed a restart between the new signature and its outcome.

**Cost.** One small synced write at a change of parties, for each batch with exposed payments, and at each start afterwards. A gateway that has exposed nothing has no such file. Another gateway of the account, and an empty folder, still cannot know.

**Test.** `a_gateway_still_calls_a_saved_payment_exposed_after_a_restart`.
