# A liar's miscoded batch ended offline reads for good

**Found by** an independent test of reading, run by a model.

**How it showed.** One of four validators miscoded batches for 15 s, while the others downloaded. No offline read
or statement got past the first such slot, and the mirror's status was clean.

**Cause.** The mirror took the verdict of f + 1 validators, and so kept no chunks. An offline reader believes no
verdict without them.

**Fix.** Mirrors and shards pass over the first 8n verdicts, as a search for evidence already did. A verdict that
still comes alone, or that an earlier release has stored, is a gap. A mirror asks for its chunks at growing intervals.
The slot is not listed as lost: the chunks of a batch from before 0.3.0 may be gone for good, and it would then
have stopped online reads and every later repair. A shard leaves such a slot out of its coordinator's audit, and so has it dealt again.

**Cost.** A mirror waits for k chunks of an unclean batch, as it does of any other, and for eight rounds if they are gone.

**Tests.** `a_mirrors_bucket_proves_a_liars_batches_though_validators_offer_their_verdicts`,
`a_verdict_without_its_chunks_is_a_gap_that_stops_no_read_until_peers_give_them` and
`a_shard_has_a_verdict_without_its_chunks_dealt_again_and_shows_it_if_they_do_not_come`.
