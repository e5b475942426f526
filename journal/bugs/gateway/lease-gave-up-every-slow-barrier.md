# A gateway with one validator never paid while a save took over 10 s

**Found by** [an independent test of the fixes to paying](../../reviews/breaking-the-fixes-to-paying.md), run by a model. No release had it.

**How it showed.** Each sync of the validators took 1 s. A gateway of 0.4.0 with `--via` was paid in 24 s, and the new one had uploaded nothing after 150 s.

**Cause.** [The lease](../../decisions/gateway/a-lease-on-the-parties.md) used the readers' barrier, which both the client and the node give up after 10 s. Each try began anew.

**Fix.** However late a barrier comes, it covers the uploads that were due when it was asked for. So the node sets no limit to a `GetHead` for paying. The client asks one more validator each 2 s, and gives up none for another. The readers' way of hedging would not do, since it keeps only the oldest request for long, and that may be a silent liar's.

A request that a node has lost must still be made again. So the client waits for 60 s, or for as long as it has been trying if that is longer.

**Cost.** Once a save outlasts a lease, such a gateway takes two to three saves for a payment: 64 and 85 s in the same test on a busy machine, against 34 s without `--via`. A validator of 0.4.0 keeps its 10 s, so upgrade it before a gateway that keeps to it.

**Tests.** `a_gateway_with_one_validator_pays_though_each_barrier_takes_over_10_s` covers the client, and `a_head_for_paying_is_still_awaited_when_a_later_one_for_reading_is_given_up` the node.
