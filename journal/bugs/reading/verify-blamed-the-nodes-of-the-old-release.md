# Before the cut-over, the new `verify` called the old nodes' answers false

**Found by** an independent test of the operators' tools, run by a model.

**How it showed.** The upgrade gives verifiers the new release while the nodes still run c7995528. For a true statement whose keys were retired, `verify` then said that the honest nodes' answers did not verify. `statement` and `read --since` always failed so.

**Cause.** Those nodes read a minute in a field that the request no longer has, and answered for minute 0.

**Fix.** When the answers about a time fail, a client finds out whether the present epoch has protocol 5. If not, it names the old release, and `verify` gives no verdict. Sending the minute too was suggested, and is not enough. The old nodes answer with two adjacent blocks, which may have no slots, and a reader now needs two adjacent slots. A second form of that proof would serve only until the cut-over.

**Cost.** Until the cut-over, such a statement needs the old `verify`, or `--accept-retired-keys`.

**Test.** `nodes_of_an_earlier_release_are_named_as_such_and_not_called_liars`.
