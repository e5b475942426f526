# Firing deferred triggers early stopped the export, or changed what it booked

**Found by** three independent tests in a row, each run by a model. [A fix](books-of-a-deferred-trigger.md) had caused it, and no release has it.

**How it showed.** A deferred trigger booked a debit and then a credit, and a deferred constraint demanded that they balance. Every write failed. Worse, a deferred trigger that totals a voucher ran before the voucher's lines were in, so the books missed every payment, and the export exited 0.

**Cause.** To see which tables deferred triggers write, a write ran `SET CONSTRAINTS ALL IMMEDIATE`. That also makes every trigger that they set off run in their middle.

| what we tried | what the next test found |
| --- | --- |
| Name only the triggers of the export's own tables. | Books behind an inbox were unwatched. A name needs rights on its schema, and also hits its namesakes. |
| Those first and then all, and go back to a savepoint if that fails. | A trigger that runs too early need not fail. It books wrongly in silence. |
| Always go back to the savepoint. | Not built: sequences and `dblink` would see each trigger twice. |

**Fix.** The earlier fix is undone, and deferred triggers run in the commit, as under 0.4.0. Wrong bookings in plain use are worse than a restore that goes unnoticed.

**Cost.** The tables of deferred triggers are not watched. That is a known issue again.

**Test.** `a_deferred_check_of_the_books_waits_for_both_halves_of_a_deferred_booking` and `a_deferred_trigger_of_the_books_runs_after_the_whole_booking_that_sets_it_off`.
