# A restart began a search anew, and short runs never moved the scrub

**Found by** the search's author as a known issue, and by [a review of the bounded start](../../reviews/review-of-the-bounded-start.md).

**How it showed.** A search takes 14 hours for each TB, and withholds the cue. Each restart began it again. A validator that never ran for
a minute never came to its older packs, and `fsck` passed a damaged bookmark.

**Cause.** The bookmark had no place for a search, and was written once a minute.

**Fix.** It has what a search has left, with the number of losses that had ever been listed when that began. A start goes on
from there if the number is the same and it has met no loss itself. Otherwise a whole search is due anyway. The bookmark is
written every 10 s. `fsck` fails on a damaged one, and a rebuild replaces it by a search.

**What is left.** An old segment that has been shortened is silent damage like any other, until the scrub or `fsck` reads it.

**Cost.** One small write every 10 s, in a store that is large enough to have a bookmark.

**Tests.** `a_search_goes_on_after_each_restart_and_skips_nothing`, `a_validator_that_restarts_every_twenty_seconds_still_comes_to_its_oldest_pack`
and `fsck_fails_on_a_damaged_bookmark_and_a_rebuild_has_everything_searched`.
