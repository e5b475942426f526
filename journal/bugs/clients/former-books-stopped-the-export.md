# A table that no trigger wrote any more kept stopping the export

**Found by** an independent test of clients, run by a model. [A fix](an-adoption-forgot-the-books.md) had caused it, and no release has it.

**How it showed.** A trigger was dropped for good, and a nightly job then rebuilt its table. The export stopped every night.

**Cause.** The names of the books outlasted every adoption, and nothing dropped one.

**Fix.** An adoption with `--without-trigger` forgets them, and the refusal says so.

**Cost.** The other triggers' tables are then unwatched until the next row.

**Test.** `the_table_of_a_trigger_that_was_given_up_is_watched_no_more`.
