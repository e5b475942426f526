# Whoever could write to a bucket could make its validator lie

## How it showed

An independent review replaced one pack by a forged one, with good checksums, the true header and a true chunk. After the loss of its disk the
validator [adopted](kept-bucket-restored.md) the false verdict into the tree that it signs. Many members may use one storage firm, so that could be f + 1 of them.
Older ways in needed no adoption. A read gave out a forged batch, leaf or recoding, a lost index was mended from the forged leaf, and `fsck --rebuild` put its hash into a lost tree.
Also without a forger: a pack of an earlier log under the same keys, fetched before the blocks were back, was read as this log's, or passed for the chunk of an unclean batch, which gave the cue too early.

## Cause

Only chunks and a few headers of a pack were checked. All else in it was believed, even where the disk knew better.

## Fix

Rule S10. Whole batches are checked when their pack is fetched. A copy counts only if it agrees with the slot's row or the tree. Each slot is archived with
an HMAC of its leaf and its recoding's root, under a key derived from the validator's signing key, and what the disk cannot confirm needs that tag.
A spilled chunk or stand-in counts only with the header that was ordered.
That left [the recodings that earlier releases had archived](forged-recodings.md), and [what a tag did not cover](forged-forms-and-sums.md).

## Test

`forged_packs.rs` of the store. Five of its tests failed before. One more is the control for old recodings. `a_spilled_chunk_of_an_earlier_log_…` failed too.

## Cost

33 bytes for each archived slot, behind what older releases read, and a spare byte of each row. With `keep = "whole"`, each fetched pack is coded again (not measured).
Slots that an earlier release archived have no tag. They are served as before, but after the loss of the disk, or of both `log/index` and `log/tree`, they are read in vain and downloaded again.
