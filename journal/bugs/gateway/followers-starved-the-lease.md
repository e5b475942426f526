# Followers stopped all payments of a gateway with one validator

**Found by** [an independent test of the fixes to paying](../../reviews/breaking-the-fixes-to-paying.md), run by a model. No release had it.

**How it showed.** Four applications followed topics with 64 reads each, at a gateway with `--via` and locked ports. Every payment of a fifth got 504, and stayed pending.

**Cause.** A gateway that reaches no quorum gets [its lease](../../decisions/gateway/a-lease-on-the-parties.md) from `GetHead`. A node reserves requests only for the calls that paying had needed before, and the followers held all others.

**Fix.** The client marks a `GetHead` that it needs for paying with the metadata `tidelog-paying`, and the node gives that the reserve. That is the lease's barrier, the proof of where the chain ends, without which no key is called unknown, and the probe of `/readyz`. The last two were starved in 0.4.0 too, as an earlier test of limits had found.

To give every `GetHead` the reserve would have been one line. But a gateway's readers ask for heads too, so 32 of them would have taken the reserve from `Carry`. A new method would have failed at validators of 0.4.0, which just ignore the metadata.

**Cost.** A validator of 0.4.0 has no such reserve, so upgrade it before a gateway that keeps to it.

**Test.** `a_clients_readers_use_up_neither_the_requests_nor_the_connections_that_it_pays_with` now also gets a lease, the chain's end and a head, and sees a reader's `GetHead` refused.
