# Three checks of the promises judged wrongly

Testers found these in `checks/promises`, on real processes, and an independent review checked the replacements.

| check | how it showed, and why | fix | shown by |
| --- | --- | --- | --- |
| `harm-in-turn` | Seeds 10302 and 10402 reported N1 broken, since `fsck` lists a harmed segment of `own/` until it expires. Nothing that is promised was lacking. | Such a file is excused if the scenario has harmed it, and only until it has once been sound or gone. | Both seeds pass. A segment that is harmed behind the scenario's back still breaks N1. |
| `lost-archive` | It ended incomplete when a validator lagged, and had no archive yet to copy. | It waits for a pack. | A run with that validator held back. |
| the judge | It excused invalid batches and accusations in a whole record, also before the fault. In `unclean` G12 could not fail. | Both are excused only from the fault on. | A forged record. |

The case `unclean` asked, after its kills, whether any honest validator had counted an invalid batch. A restart resets that count, and with seed 903270109 all three were killed after the last such batch. It now also reads the counts before each round of kills.
