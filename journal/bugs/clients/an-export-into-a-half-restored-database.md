# The export wrote into a database that was half restored

**Found by** independent tests of the connectors and of the operator's tools.

**How it showed.** A dump was restored under `export --follow`. The table ended with 300 payments, and its booking trigger had seen 200.
If the dump was one of 0.3.0, the exporter exited instead, over the missing column `landmark`.

**Cause.** The exporter took the return of its rights for the end of a restore. The owner of the tables needs no grant, so it went on once the position's row was there, and keys, sequences and triggers come after that.
It also migrated tables only when it connected, and a restore need not end a connection.

**Fix.** Each look at the position also reads the tables' object ids, triggers and constraints. If the ids have changed, the exporter waits until all that it ever saw under the old ids is back, and names what is missing.
It keeps all that it ever saw, and not the last view, because `pg_restore --clean` drops the triggers a moment before the tables. Plain indexes are left out, since they change no row and `REINDEX CONCURRENTLY` gives them passing names.
Tables of an earlier version make it open them anew.

The price is one more query for each write. After a restore it also waits for a trigger that its owner had dropped on purpose, until it is restarted. It cannot see what a restore still has to do to other tables.

**Tests.** `an_exporter_writes_no_row_before_a_restore_has_brought_back_its_triggers` and `an_exporter_migrates_a_restored_dump_of_the_last_release`.
The imitated restore in `an_exporter_waits_for_its_tables_while_a_dump_is_restored` now brings back the primary keys, as a real one does.
