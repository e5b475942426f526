# The export ended before a restore had brought back the key that its trigger needs

**Found by** an independent test of [the fix for half-restored databases](an-export-into-a-half-restored-database.md).

**How it showed.** During `pg_restore --clean -j2`, `export --follow` exited with "no unique or exclusion constraint matching the ON CONFLICT specification". Its trigger upserted into a table of 5 million rows.

**Cause.** A parallel restore can bring back the trigger before the other table's key. The exporter waited only for a missing table or right.

**Fix.** Once it has seen its tables, a follower waits out every error of PostgreSQL's class 42, which is about objects and rights. Errors about a row's data still end it.
The price is that a trigger with a misspelt column now holds a follower up, with the error in its log, and no longer ends it.

**Test.** `an_exporter_waits_for_another_tables_key_that_its_trigger_needs`.
