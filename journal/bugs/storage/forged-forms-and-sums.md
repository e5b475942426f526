# A forged pack could hide a loss behind a true leaf or a matching CRC

## How it showed

An independent review found three ways by reading, and each now has a test. With a row of the index lost, a pack with the true leaf and the voted chunk made a mended slot pass for clean.
With `keep = "whole"`, a batch could be swapped for the validator's chunk of it. And chunks could be taken out of a spilled pack so that the CRC in its name still fitted. Each gave the cue too early.

## Cause

A thinned clean slot was believed without a tag if its leaf was true, and the tag did not say whether a slot was whole. A CRC is linear, so some 40 slots are enough to match one.

## Fix

Only a whole batch under its header's root needs no tag, unless the row says that the slot never had one. The tag of a whole slot is no longer good for a thinned one (S10).
A pack without gaps must have every slot, and one with gaps is named by a hash of its slots (S9).
A second review found that the tags of 9fda282, which name no form, still let a batch be swapped. Now a thinned slot's tag says so too, and with `keep = "whole"` any other thinned slot is repaired.
That left [the gaps of packs that earlier releases named, and names that are taken from the bucket](gaps-of-old-packs.md).

## Test

`a_forged_pack_beside_a_lost_row_…`, `a_whole_batch_that_is_swapped_for_its_chunk_…` and `a_pack_with_fewer_slots_and_the_same_crc_is_a_loss` of the store failed before. So did `so_is_one_that_an_earlier_release_has_archived`
and `a_validator_that_keeps_batches_whole_repairs_…`.

## Cost

Slots that were thinned without tags are downloaded again if their rows are lost. So are, once, all that an earlier release thinned, if `keep` is now `"whole"`. Their chunks of clean batches are served meanwhile. Earlier releases cannot read the name of a new pack with gaps, nor a catalogue that has one.
