# A rebuild skipped the archived pieces of an index, and no listing missed one

**Found by** an independent test of storage, run by a model.

**How it showed.** With one piece of `log/index` gone from the archive, `fsck --rebuild` failed each time, although all packs were sound.
For `blocks/index` it called 7,745 sound blocks missing.

**Cause.** The rebuild read only the rows on the disk. The listing had a function for each section, and none for this one.

**Fix.** The rebuild reads the archived rows and blocks too, which writes the rows anew. One listing serves all sections.

**Cost.** A rebuild reads the archive twice, where it read it once.

**Tests.** `a_rebuild_alone_makes_up_for_any_archived_piece_of_an_index_and_for_the_trees_files` and
`a_lost_piece_of_an_index_is_missed_by_a_listing_while_the_scrub_rests`.
