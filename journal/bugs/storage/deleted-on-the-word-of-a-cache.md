# A chunk was deleted on the word of a cache

**Found by** [a review of the reading back](../../reviews/breaking-the-stores-and-the-witness.md), run by a model.

**How it showed.** A thinned slot was read once, and then a bit flipped in its pack. The chunk store evicted the last sound chunk
without a single get.

**Cause.** The eviction read through the readers' path, whose cache of packs has no age limit.

**Fix.** An eviction takes each pack out of the cache before it first relies on it. Emptying the whole cache was simpler, but would have
cost readers of old slots a download at each eviction.

**Cost.** One get for each pack that an eviction finds cached.

**Test.** `a_cached_pack_does_not_let_a_chunk_go`.
