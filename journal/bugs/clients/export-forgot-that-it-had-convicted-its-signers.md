# An export went on behind a row whose signers it had convicted

**Found by** an independent review of [the late check](../../decisions/clients/the-exports-late-check.md), run by a model.

**How it showed.** An exporter committed an invented row and was killed. The next one heard the honest mirror first, proved both liars faulty, and exited 1 without storing anything. A third started while the honest mirror was away, believed the liars, and dropped the tail after 65 blocks. A run with only honest mirrors then exited 0, with the invented row in the table.

**Cause.** There were two verdicts: a page that this exporter had accepted was refuted, or the tail's digest differed. An exporter that convicts the liars before it accepts their page has neither, and too few signers are left to give it a page to compare.

**Fix.** Whatever error ends its work, the exporter asks its client whether too few signers are left, and by which slot the last was convicted. If the table has that slot and has a tail, the tail is stored as refuted. While enough signers are left, the read goes on and the digests decide, as before.

**Cost.** If the signers told the earlier exporter the truth and lie only now, true rows are discarded and exported again.

**Tests.** `an_exporter_that_convicts_its_signers_about_a_committed_row_stops_every_later_export`, and for the other side `a_lie_about_a_slot_that_the_table_has_not_reached_refutes_no_row`.
