# Each upload listed its whole folder

**Found by** a developer's measurement, which [left the cause untraced](../../decisions/storage/budgets-for-blocks-and-indexes.md).

**How it showed.** A validator put only about 20 packs of 280 KB a second into MinIO, and its chunk store filled.

**Cause.** Before each upload, a node lists the folder to see which names are taken. On a busy machine MinIO took 17 ms for such a put and 8 ms to read it back. A listing took 6 ms with 11 objects, and 106 ms with 991 (medians of 7 or 11 requests by `curl`).

**Fix.** A listing of 128 packs or more is kept, and each put is added to it. It is made anew after a failed put, after a second copy, and at each pass of the scrub.

**Cost.** An object that somebody else puts into such a folder meanwhile can be replaced by a pack of the same slots.

**Test.** `a_long_folder_is_not_listed_again_for_each_upload`.
