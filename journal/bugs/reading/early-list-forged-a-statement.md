# One mirror forged a statement with an old list of mirrors

**Found by** [an independent test of the fixes to statements](../../reviews/breaking-statements-and-offline-reads.md), run by a model. No release had this bug.

**How it showed.** The founders began with `agree = 1` and raised it to 2 before the period. A payer and one mirror hid a payment, and put the old list into the statement. After any first charter, `verify --accept-retired-keys` and Python accepted it. `statement --offline` made it from a lying offline mirror with no flag at all.

**Cause.** The fix of [statements across the first handover](offline-statement-across-the-first-handover.md) let any list that the founders had ever signed count, with its own `agree`, and called its signers retired. So the weakest list of epoch 0 judged all of that epoch. The maker of a statement never asked about retired signers.

**Fix.** A list from before the end of the period is refused again, in Rust and in Python, and an offline mirror sends none. The first charter's mirrors now count in epoch 0 [only if nothing else names any](../../decisions/reading/mirrors-across-the-first-handover.md). The maker runs the same checker, so it needed no change.

**Cost.** A true statement that needs a mirror which the first charter has removed cannot be judged with a file that lists no mirrors, as in 0.4.0. That is a known issue.

**Tests.** `docs/vectors/statements.json` has six cases with an early list, and two with a first charter that lowers `agree`. Both verifiers must refuse all eight.
