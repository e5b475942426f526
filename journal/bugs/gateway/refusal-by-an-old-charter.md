# A gateway that lagged gave a paid key 400

**Found by** an independent test of clients, run by a model.

**How it showed.** A payment to a new party was saved. Its retry got 400 at a standby that had just started or resumed, and the manual said that a 400 has not used up its key. After `--refuse-other-topics true`, a standby with the new charter and an old folder did the same.

**Cause.** `to` was checked against the charter at hand before the key was looked up. The driver's check of a new key went by that charter too, and called a key new that its folder merely lacked.

**Fix.** One rule for all that a charter can refuse: an unknown `to`, an unowned topic, a deadline without leader views, and a payment too large to seal. `Payments::vet` finds such objections. If there is one, it orders a barrier, reads the chain up to it, and looks again. The driver applies an objection only to a key that it does not know. Without the proof, or if the charter changes in between, the answer is 503.

No barrier shows that a key is unused, since another gateway may have it pending. So the manual now says only that the refused attempt pays nothing, and the 429 under overload no longer calls its key unused.

**Cost.** Such a refusal takes as long as a save, and a slot. Refusals share one barrier each 100 ms. While the log stands still they are 503 after 5 s. Valid payments wait only beside such a refusal in their own group of a stream, and [then once](each-part-waited-for-its-own-barrier.md).

**Tests.** `gateway::stale`, which repeats every successful request at gateways with an old charter, an old folder or no view key.
