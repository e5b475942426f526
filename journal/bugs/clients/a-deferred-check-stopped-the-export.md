# Double-entry books with a deferred check stopped the export

**Found by** an independent test of clients, run by a model. [A fix](books-of-a-deferred-trigger.md) had caused it, and no release has it.

**How it showed.** A deferred trigger booked a debit and then a credit, and a deferred constraint demanded that they balance. Every write failed.

**Cause.** `SET CONSTRAINTS ALL IMMEDIATE` fired the booking, and also made the check run between its two statements.

**Fix.** The write names only the deferrable triggers of its own tables.

**Cost.** A table that only a deferred trigger of the books writes is not watched.

**Test.** `a_deferred_check_of_the_books_waits_for_both_halves_of_a_deferred_booking`.
