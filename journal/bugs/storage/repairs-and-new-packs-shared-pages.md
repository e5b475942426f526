# A repaired shard was slow to read for good

**Found by** [a soak of one hour](../../reviews/a-soak-of-one-hour.md#a-repaired-shard-is-slow-to-read).

**How it showed.** A read got 12 slots a second from the repaired part of a shard, against 300 elsewhere.

**Cause.** Repairs go from the newest slot back while new slots arrive. Each page of the catalogue had entries of both, and so spanned
all slots between. A read fetched every such page.

**Fix.** If most of what a full page spans is one hole of a folder or more, the entries on its lighter side stay open for the next page.
The format is the same. Pages that an earlier release has closed stay as they are.

**Cost.** While repairs run, pages have half their size or so.

**Test.** `slots_that_were_fetched_again_among_new_ones_take_few_reads_of_the_archive`.
