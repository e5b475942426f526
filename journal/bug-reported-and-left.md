# Four limits that were reported as bugs, and are unchanged

Independent reviews of 77a5a8b named these. None loses data or gives a wrong answer, and none has a test that is expected to fail.

| what happens | why it is left |
| --- | --- |
| Liars within their quotas can [shorten a payment's life](../docs/payments.md#the-rule) to under a minute, so the payments of a slow lane can all expire. | To send a new envelope under the same key would break the gateway's first promise. The application is told 410, on proof, and can pay again. |
| Delays that grow without end can [outrun the timeouts](../docs/proofs.md#where-the-argument-is-incomplete) of catching up and downloading. | No fix was tried. It would be to use late answers. [Long, fixed delays](bug-long-round-trips.md) are mended. |
| A gateway's default disk is [used up in 5 minutes](../docs/gateway.md#the-disk) at 50,000 payments a second. | Each key keeps its payment and its proof, so that its answer never changes. No smaller record was tried. A full outbox [now says so](bug-pending-fills-the-outbox.md). |
| A verified read by topic [waits for f + 1 downloads](../docs/payments.md#limits). At 128 validators on swinging links, a payee at the best one had a p99 of 41 s, and it grew. | Only those who have a batch can sign its index. A verified read of the whole log does not wait for them. |
