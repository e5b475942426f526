# The export to an unlogged table had a silent hole

**Found by** an independent test against outside systems, run by a model. A reading of the code added foreign partitions.

**How it showed.** After `SET UNLOGGED` and a crash of PostgreSQL, the export exited 0 and said that the table "holds the log", with 3 of 13 payments. A foreign partition was taken for empty, whatever it held.

**Cause.** The rows and the position are safe only because one transaction commits both. A crash empties an unlogged table and leaves the position, and another server commits by itself. The exporter never looked at how a table is stored.

**Fix.** [A write accepts only logged, local tables](../../decisions/clients/checking-the-exports-tables.md). Finding another kind breaks the seal. A refusal alone would not do: the operator would follow its remedy, `SET LOGGED`, and the export would go on behind the hole.

**Cost.** Such tables must be made logged or detached, and then adopted. A table that is made unlogged, emptied and made logged again while no exporter runs still looks like one that its owner has truncated.

**Test.** `an_unlogged_or_foreign_table_is_refused_and_breaks_the_seal`.
