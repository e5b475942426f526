# The export passed the booking trigger by

**Found by** an independent test against outside systems, run by a model. A reading of the code added the disabled trigger, and the test of every alteration added the rule.

**How it showed.** A migration had left `session_replication_role = replica` on the database. `adopt` said "your triggers on it: book", the export exited 0, and none of ten payments was booked. After `DISABLE TRIGGER`, `ENABLE REPLICA TRIGGER`, or with a rule in place of a trigger, the books stayed empty too.

**Cause.** The seal asked whether anybody else had written the tables. Nothing asked whether the exporter's own write would fire the triggers. A trigger that was disabled just dropped out of the position's list.

**Fix.** [Every write checks that, under a lock](../../decisions/clients/checking-the-exports-tables.md), and so do `create` and `adopt`. The session's role is checked again after the `COPY`, since a reload of the server's settings takes effect between any two statements.

**Cost.** A table with a trigger for `INSERT` that is disabled on purpose stops its export until that trigger is dropped.

**Tests.** `after_each_alteration_and_a_crash_the_export_is_whole_or_refuses_until_that_is_mended`, and `a_follower_sees_a_change_that_commits_while_its_write_waits`.

**A second try.** An independent test of this fix, run by a model, disabled the trigger on one partition of PostgreSQL 14, and 3 of 6 payments were booked. The check had left out internal triggers, and before 15 a partition's copy of any trigger is internal. It now leaves out only the triggers of keys. The second test above has that case, and shows it with `POSTGRES_BIN` set to PostgreSQL 14.
