# The export went on after its rows alone were restored

**Found by** an independent test of the clients.

**How it showed.** The table of rows was dropped, and the exporter said to restore it. After `pg_restore -t tidelog` from the last dump, it exited 0 with 20 of 30 payments.

**Cause.** Nothing tied the position to the table that it describes, and the remedy named only one of the two.

**Fix.** [The seal](an-export-guessed-the-end-of-a-restore.md) names the table of rows. If the position's row is untouched and that table is another, the exporter writes nothing, with or without triggers.
It waits until both are restored, or until the operator says that no row is missing, as after partitioning the table. The remedies now say to restore both from one backup.
Emptying the same table and loading old rows into it is not seen, since its owner may delete rows.

**Test.** `old_rows_under_a_newer_position_are_refused_until_that_is_restored_too`.

A later independent test showed two cases that are left. Old rows in a truncated table cannot be told from rows that their owner has deleted, which the manual allows, so no fix is possible. `old_rows_in_a_truncated_table_leave_no_silent_gap` is expected to fail.
A position that is restored alone gets the usual request for the operator's word, and deleted rows are then booked again. The seal could tell that case, and name it. We have not tried that.
