# The name of a pack could excuse a gap that a forger had made

## How it showed

An independent review found it by reading, and [an earlier fix](forged-forms-and-sums.md) left it open. A forger took chunks out of a spilled pack that an earlier release had named, and kept its CRC.
Or it renamed a pack before the validator took the name from the bucket, and later took out a chunk that the name left out. Either way the cue came while chunks were missing.

## Cause

A validator need not have voted for every slot, so a gap was excused if the name's sum fitted. A CRC can be matched, and a name from the bucket says what its writer likes.

## Fix

A CRC now excuses no gap. Each slot that such a pack skips is listed as lost, unless the validator has its chunk elsewhere, can encode it or has a stand-in (S7). The pack is not called damaged, and is served as before.
Nothing has to note that this was done: what has made up for a slot stays, and each scrub finds it again. The loss has known slots, so no vote is withdrawn.
A pack that is named by a hash makes up for a lost chunk only while its slots have that hash. Then the name covers that chunk, whoever chose it.

Packs that 77a5a8b never wrote down, beyond its first 4,096, were [mended later](packs-that-were-never-listed.md).

## Test

These failed before: `nor_can_a_forger_match_the_crc_of_a_pack_with_a_gap_that_an_earlier_release_has_named`, `a_gap_in_a_pack_that_an_earlier_release_has_named_is_made_up_for_once`,
`a_crc_that_is_taken_from_the_bucket_hides_no_loss` and `a_hash_that_is_taken_from_the_bucket_hides_no_loss`.

## Cost

No format changes, and a validator without such packs pays nothing. One that only votes downloads the log once, up to its last such gap or until that is released, and its cue waits for that and for a search.
Until then `fsck` lists the gaps as missing chunks. Each scrub looks at each gap again. An unclean batch whose chunk lies in a damaged pack with gaps may get a stand-in that it did not need.

Four real validators that all only vote were upgraded together from 9fda282, under load, with about 1,000 slots, a liar's batches and gaps in every archive. They went on saving, downloaded 366 to 686 slots each, and
had all given the cue after 22 s. `fsck` was then clean, and a restart downloaded nothing more. From 77a5a8b, with three that only vote, it took 17 s. Each was run once, on a busy machine.
