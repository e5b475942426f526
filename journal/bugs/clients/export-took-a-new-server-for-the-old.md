# The export took a new server's tables for the old ones, and waited for a renamed trigger

**Found by** an independent test of [the fix for half-restored databases](an-export-into-a-half-restored-database.md).

**How it showed.** A dump was restored into a new server under `export --follow`, and only 200 of 300 rows were booked.
In another run a trigger had been renamed before the dump, and after a complete restore the exporter waited for the former name.

**Cause.** Equal object ids passed for the same tables, but every new server counts ids from the same number. And no name of a trigger or constraint was ever forgotten.

**Fix.** The server's start time is part of the tables' identity. Its system identifier would spare a mere restart, but servers that are made from one image share that.
Triggers and constraints are kept by their ids, so a new name replaces the old. One that the same tables have lacked for 10 minutes is forgotten. The wait itself never times out, since a restore can take hours.

The price is that a restart of the server, within 10 minutes after a trigger was dropped on purpose, makes the exporter wait until it is restarted. It says so.

**Tests.** [The seal](an-export-guessed-the-end-of-a-restore.md) has since replaced this rule and its tests. `an_exporter_waits_for_its_triggers_at_a_new_server` and
`a_new_trigger_a_full_vacuum_and_a_crash_are_not_taken_for_a_restore` now cover both cases.
