# Agreement: bugs

Each page says how the bug showed, its cause, the fix and the test. A later [decision](../../decisions/agreement/README.md) may have replaced the fix.
The bugs that are open today are in [KNOWN-ISSUES.md](../../../KNOWN-ISSUES.md).

- [A batch from before a lowered quota held its lane (partly open)](lowered-quota-holds-a-lane.md)
- [A busy leader spared its own vote when no quorum could do without it](a-busy-leader-spared-a-vote-that-was-needed.md)
- [A tiny mended batch costs far more than its size (partly open)](tiny-mended-batches.md)
- [A validator 1.1 s away fell behind without end](distant-validator.md)
- [A validator on a link that votes alone filled gave no receipts](receipts-on-a-thin-link.md)
- [A validator on a new disk stopped fetching old blocks](backfill-that-stops.md)
- [A validator said that it lacked a quorum that it had](a-quorum-said-to-be-missing.md)
- [A validator that was often cut off got nothing into the log](offers-after-a-reconnect.md)
- [After an outage, the search for blocks waited for a peer that stayed down](search-that-waited-for-a-dead-peer.md)
- [An asynchronous view needed a stale cut](stale-cut-in-a-bare-quorum.md)
- [False claims stalled an overloaded cluster in one history of four](false-claims-under-overload.md)
- [Liars could fill the ordering thread with signature checks](signature-checks-without-a-budget.md)
- [One liar slowed backfilling to a block a second](liar-paces-backfilling.md)
- [One payer's parked batches filled small chunk stores](parked-batches-filled-small-stores.md)
- [One validator left a view alone, and stalled a bare quorum](one-validator-left-a-view-alone.md)
- [Submissions waited in silence for the retry cache](silent-wait-for-the-retry-cache.md)
- [Two members with keys that cancel halted the log](keys-that-cancel.md)
- [Validators that could not vote were counted as voters](voters-were-miscounted.md)
- [A stall ended the overload, and so halved the next leader's time](a-stall-halved-the-leaders-time.md)
