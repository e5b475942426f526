# Readers of archived blocks starved each other

**Found by** an independent test of storage, run by a model.

**How it showed.** In an idle cluster, twenty clients each asked for one old receipt. Between 15 and 19 got none for a minute.

**Cause.** The orderer cannot wait for a block, so it leaves a wish and is asked again a second later. Each wish put 128 blocks into a cache of 1,024. With over eight places wanted, every block was gone before its asker returned.

Packs had the same fault at a larger size. Their cache held eight, so a ninth reader made every page of every reader a download of 4 MB.

**Fix.** A wish now fetches one block, onto a shelf from which only 2,048 later wishes can push it. Maintenance grants 64 in a step, so it stays for 3 s at least. Blocks are read ahead, onto another shelf, only for an asker that has just had an earlier one.
The newest wish is granted first, since under overload a queue in order serves only askers that have gone. A block or a batch that the port has read for a receipt stays at hand, so a request that runs out of time has still made progress.

A pack that a reader has begun stays in memory until that reader has come to its end, or has not come for 10 s. Such packs never push each other out.

**Cost.** Up to 260 MB more memory while 64 readers are at different places of the archive, and 1,536 more blocks. Peers can have 640 blocks fetched a second, one at a time, against 80 runs of 128.

**Tests.** `hundreds_who_wish_for_blocks_at_different_places_all_find_them_when_they_return`, `whoever_wishes_for_blocks_in_order_finds_the_next_ones_fetched` and `twenty_readers_that_take_turns_have_each_pack_downloaded_once`.
