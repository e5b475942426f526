# A cut-over that was drafted from the founding file dropped all mirrors

**Found by** an independent test of the operator's tools in 0.4.0, run by a model.

**How it showed.** The drafter's cluster file had no `[[mirror]]` tables. Every mirror left at the cut-over, and all validators began to download the log. `approve` listed the removal, and signed.

**Cause.** Until the first charter the mirrors are in no charter, so a draft takes those of its file. The check of a cut-over compared only the seats.

**Fix.** A validator approves no cut-over whose mirrors or `agree` differ from those of its own cluster file. Another first charter may remove mirrors on purpose, so that is still only shown.

**Cost.** None.

**Test.** `only_a_cut_over_that_changes_no_seat_can_end_an_epoch_of_an_earlier_protocol`.
