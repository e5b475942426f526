# A node that was uploading downloaded a pack again for each slot

**Found by** an independent test of storage, run by a model.

**How it showed.** With a distant bucket, reading 600 old slots took 48 s and over 50 downloads of their few packs.
Without uploads it took 4 s and four downloads. Evictions now read thinned slots too, and would have suffered alike.

**Cause.** A pack or a listing was cached only if no put at all had ended during its download.

**Fix.** The last 1,024 puts are remembered by their paths, and only one of the same pack or folder counts.

**Cost.** 64 KB of memory.

**Test.** `a_pack_is_cached_though_another_is_put_during_its_download`.
