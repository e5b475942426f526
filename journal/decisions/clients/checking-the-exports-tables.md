# Checking the export's tables at every write

## The problem

[The seal](sealing-the-export.md) shows that nobody else has written the tables. The exporter took that to mean that its own writes work, and five bugs showed that it does not: [triggers that do not fire](../../bugs/clients/export-passed-the-booking-trigger-by.md), [unlogged tables](../../bugs/clients/export-to-an-unlogged-table.md), [dropped rows](../../bugs/clients/export-never-counted-its-rows.md), [a new partition](../../bugs/clients/an-empty-partition-stopped-the-export.md) and [child tables](../../bugs/clients/a-trigger-that-makes-child-tables-spun-the-export.md).

## The rule

A write locks the tables, checks their present state once, and checks its own effect before it commits. The check of the state needs no memory, so the tables' format and the seal are unchanged.

| option | why not |
| --- | --- |
| Read the catalogue before and after the `COPY`, as before. | Undoing a write damages a new partition, and a write can change the catalogue itself. |
| Lock only the root table. | An `ALTER` of one partition locks only that, and would commit between the check and the `COPY`. |
| Lock in `SHARE UPDATE EXCLUSIVE` mode, which also holds off `ATTACH PARTITION`. | It needs more than the right to insert, and each write would cancel autovacuum. |
| Lock for empty writes too. | An idle exporter would then take part in the deadlocks of an owner who drops or truncates both tables. |
| Refuse only triggers that the position lists as having been enabled. | A trigger that is created and disabled between two runs is in no list, and neither is one that an earlier release has struck off. |
| Refuse when a listed trigger is dropped. | `pg_repack` adds and drops one, a dropped partition takes its own along, and a rename looks the same. That would be three exceptions. Dropping is the owner's word that a trigger is unwanted. |
| Set `session_replication_role` for the session. | That needs a superuser. |
| Under the role of a replica, accept triggers that are enabled `ALWAYS`. | The triggers and foreign keys of the books' tables would still be silent. |
| Refuse whenever `COPY` counts fewer rows than were sent. | That was our first plan. It would stop tables that are partitioned by inheritance, whose trigger diverts every row, and which earlier releases exported whole. |
| Count diverted rows with `pg_stat_get_xact_tuples_inserted`, which needs no right. | It also counts an insertion whose error the trigger has swallowed. |
| Accept rows that a trigger has put into any other table. | Nothing tells that from a trigger which books some rows and drops others. |
| Guard the child tables that a write's own trigger has created. | The exporter need not own them, and they would have to be checked after the `COPY`, which is the second reading again. |

## Cost

A write makes as many round trips as before. These are four alternating runs of each development build, with PostgreSQL 15 in memory, on a machine with a load of 80 on 32 cores. The new build also has [the late check](the-exports-late-check.md), whose hash of each payment is the topic's extra 6% of the exporter's processor time.

| one run of the export | before, in seconds | after |
| --- | --- | --- |
| 10 rows | 0.08, 0.07, 0.07, 0.06 | 0.06, 0.07, 0.06, 0.10 |
| 10 rows, 300 partitions | 0.08, 0.07, 0.09, 0.08 | 0.07, 0.08, 0.07, 0.13 |
| 200,010 sealed payments of 250 bytes, the whole log | 1.32, 1.42, 1.40, 1.56 | 1.22, 1.45, 1.37, 1.46 |
| the same by topic, from mirrors | 1.51, 1.62, 1.51, 1.46 | 1.64, 1.63, 1.72, 1.64 |
