# Payments that were unsaved at the end of an overloaded run

[One run](../decisions/clients/floods-and-lures.md) of `gateways/faults-16` on a crowded machine ended with a fifth of its payments unsaved. That could have been a gateway that hangs, so we repeated it twice, with the dev profile on a shared machine.

| | 32 busy cores | 4 busy cores, and 600 s to settle |
| --- | --- | --- |
| saved of 50,000 payments a second, under load | 48,334 | 7,594 |
| waiting when the load ended | 448,246 | 4,723,534 |
| all 5,498,562 were saved after another | 30 s | 440 s |
| the most memory of a gateway | 198 MB | 290 MB |

Each payment counted once, and both runs missed the scenario's bounds on speed. After the scenario's own 120 s to settle, the second run would have looked like the reported one.
So a backlog that outlasts the lab's patience explains the report, and we found no hang. The 7 s for which one restarted gateway [saved almost nothing](../decisions/gateway/gateway-pacing.md) were not traced.
