# Double-entry books with a deferred check stopped the export

**Found by** an independent test of clients, run by a model. [A fix](books-of-a-deferred-trigger.md) had caused it, and no release has it.

**How it showed.** A deferred trigger booked a debit and then a credit, and a deferred constraint demanded that they balance. Every write failed.

**Cause.** `SET CONSTRAINTS ALL IMMEDIATE` fired the booking, and also made the check run between its two statements.

**Fix.** The write first fires only the deferrable triggers of its own tables, and then all. If that fails, it goes back to a savepoint, and the commit fires them as 0.4.0 did. Firing only its own was the first fix. A second independent test showed that this left books behind an inbox unwatched, and that names fail in a closed schema or beside a namesake.

**Cost.** One more round trip for a write with triggers. Books whose triggers fail when they are fired early are not watched, and those triggers run twice.

**Test.** `a_deferred_check_of_the_books_waits_for_both_halves_of_a_deferred_booking`, which also has a namesake, and `books_behind_a_deferred_trigger_of_another_table_are_watched`.
