# An offline mirror never saw that a copy had been finished

**Found by** an independent test of outside systems, run by a model.

**How it showed.** A read failed on an unfinished copy, as it should. The copy was finished, and the read went on saying that the archive lacked the proof, until the offline mirror was restarted.

**Cause.** It kept its listings, its packs, the archive's end and the handovers from its start. So it also ended reads too early once a copy had grown, and kept a pack that it had read while half of it was there.

**Fix.** Each read and each request for handovers looks at the archives afresh. A receipt or a search for a time does so before it fails. Listing again only after a failure was the first idea, but a read that ends too early does not fail.

**Cost.** Each command repeats the listings of the offline mirror's start, and fetches its packs again.

**Test.** `a_read_fails_on_any_pack_that_a_copy_lacks_and_passes_once_the_copy_is_finished` removes, shortens and restores each pack under one running offline mirror.
