# An adoption forgot a table of the books that was missing just then

**Found by** an independent test of clients, run by a model, which saw it once.

**How it showed.** The tables were adopted while a table that a trigger writes was dropped. That table then came back from a backup, and the export went on behind it.

**Cause.** An adoption kept only those names of the books for which it found a table.

**Fix.** It keeps every name. A table that appears under one afterwards counts as replaced.

**Cost.** Such a table takes one more adoption.

**Test.** `books_that_were_missing_at_an_adoption_stop_the_export_when_they_come_back`.
