# Seven independent tests around the fixes of gateways, waits and archives

Each was run by a model that had written none of the code, on release builds as separate processes. The first three had an hour on 64f30e47, and the others about half an hour on the fixes. None lost a confirmed payment, paid twice or forked the log.

| test of | finds | the worst | what held |
| --- | --- | --- | --- |
| the core, with a record judged against the promises | 4 | A fast clock held up its lane after a boot. | 731,000 events in 11 runs, with 66 rounds of power cuts. Only 11 of the 50 rows that nobody had judged were judged. |
| clients, and the changes for speed | 10 | `discarded` let the same lie through at another gateway. | 1.26 million payments under faults |
| the operator's tools, and limits | 3 | Moving a witness's bucket by the manual stopped the validator. | about 65 charters under TLS, and 290 moves and restores |
| the fixes of witnesses, clocks and charters | 5 | A shard that had lost two files ran as a mirror. | 40 newcomers beside f dead, and 200 changes of witnesses and disks |
| the gateway's budgets, and the export | 9 | With over 96 followers, none left a mirror that was cut off. | 105,000 payments, and up to 220 readers under faults |
| the archive | 5 | A shard behind a slow bucket passed `fsck`. | every disk replaced at the cue, and MinIO with Object Lock |
| two gateways, clients and the later mends | 4 | Deferred triggers that were fired early booked nothing, in silence. | 50,000 payments under faults, some beside a gateway of 0.4.0 |

About half of the later tests' finds were caused by the fixes themselves. The export's handling of deferred triggers failed three tests in a row, and [was undone](../bugs/clients/a-deferred-check-stopped-the-export.md).

Nobody has tested archives of several volumes, a restore of over 4,096 slots, or links with delay, which the machine could not make.
