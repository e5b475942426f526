# The export went on behind an unlogged table that a failover had emptied

**Found by** [an independent test, run by a model](../../reviews/testing-tails-and-the-seals-memory.md). The export exited 0 with one of three payments in the table. After a restart in the place of the failover, it stopped.

**Cause.** A crash was told by the server's start or recovery being later than the position's last move. A standby has started before that.

**Fix.** The seal also remembers when its server started, and any other time counts as a restart. The WAL's timeline would tell it too, but `pg_control_checkpoint` has the new one only after a checkpoint.

**Cost.** One update of the position after each restart or failover. A `TRUNCATE` just before a failover, with no exporter running, takes an adoption.

**Test.** `an_emptied_unlogged_table_stops_the_export_at_a_server_that_is_older_than_the_last_write`.
