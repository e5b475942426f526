# A gateway that had not read a key's second use answered with its first

**Found by** an independent test of backups and failovers, run by a model. [The first fix](a-reused-key-got-its-first-outcome.md) left this case open.

**How it showed.** A key was cancelled, forgotten after its retention, and paid at another gateway. A restored backup answered its retry with 410, which invites a second payment.

**Cause.** A gateway proved that it had read the whole chain only before it called a key unknown. A record that it had counted as true for good, though it is true only for its retention.

**Fix.** If a record's block is older than seven eighths of its retention by the wall clock, the gateway first reads the chain to a proven end, and otherwise says 503. The clock only asks for that proof, so no clock makes a key new.

| option | why not |
| --- | --- |
| A proof before every retry. | No retry would be answered while the log stands still, which is when applications retry. |
| Forget each key at its retention. | A late retry would then be paid again, where it now gets its answer. |
| Go by the folder's ages. | They are lower bounds, made for forgetting safely. A restored folder has aged by nothing. |
| Go by the oldest key of the segment. | A quiet account has one segment for a year, so all its retries would need the proof. |
| Decide in the driver. | It would read a link for each old batch, on the thread that every payment needs. |

**Cost.** A new key costs nothing. A retry reads its block's time once, unless an earlier slot is known to be young. The retry of an old key takes as long as a payment, and needs a quorum. In `SubmitInOrder`, a list goes on behind a line that matches its key's first use, even if that line is then answered with a conflict.

Our first version dated a key from before protocol 5 by its own block, and an upgrade's test then got 503 for a retry while the validators were off. Such a key ages from the cut-over, whose time a folder need not have. So the proof is tried for it, and its retry is answered in any case, after 5 s in an outage.

**What is left.** That key at a gateway that is cut off. A clock that is late by that eighth, or a missed charter that has lowered the retention, also gives the first use. [No rule can mend that](../../../docs/internals/impossibilities.md#a-key-that-is-used-again) and answer retries in an outage.

**Test.** `a_gateway_never_answers_a_reused_key_with_its_first_use`.
