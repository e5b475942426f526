# The export did not watch the books of a deferred trigger

**Found by** [an independent test, run by a model](../../reviews/testing-tails-and-the-seals-memory.md). After `pg_restore --clean` of the books, the export exited 0 with three rows and two bookings.

**Cause.** A write learns the books from its own locks, before its commit. A deferred trigger runs only in the commit.

**Fix.** A write with rows runs `SET CONSTRAINTS ALL IMMEDIATE` once it has moved the position, and then looks. Naming only some triggers would miss those that they set off in turn.

**Cost.** One more statement in the same round trip, on tables with triggers. The test that kills exporters had a deferred trigger to make the commit slow. That now defers its sleep a second time, so that it still falls into the commit.

**This fix was [undone](a-deferred-check-stopped-the-export.md), and the bug is open.**

**Test.** `books_of_a_deferred_trigger_are_watched`, an expected failure.
