# `fsck` passed harmless damage that no power cut can leave

## How it showed
A tester, on real processes, harmed a file of each kind in each way. `fsck` exited with 0 for a flipped bit in a mark of a manifest, and for the empty last segment of a validator that only votes, even when that was deleted.
Nothing was lost, but a failing disk passed for sound.

## Cause
One bad mark passed for a torn one in any file, though most notes are renamed into place and cannot tear. And a damaged segment of `log/` or `blocks/` counted as repaired if nothing was lacking.

## Fix
`fsck` reports a bad mark in `owner`, `release`, `losses/list`, `spilled/index` and the manifests of `own/`, `chunks/` and `blocks/`. A start or a rebuild writes such a note anew. To a validator
that is no damage: it begins no search, and starts even if the write fails.

`fsck` also reports a last segment of `log/` or `blocks/` that lacks its preamble or both marks. Those are durable before a manifest names it. A start or a rebuild has always replaced such a file.
[The rest stays open](fsck-and-the-newest-blocks.md#what-is-left).

## Test
`a_bad_mark_in_a_note_is_reported_until_a_start_or_a_rebuild_has_mended_it` and `so_is_a_last_segment_with_no_frames_that_is_gone_or_harmed`, in the store's `openings.rs`.
Its other tests cut the power at every write, of a validator's life and of the mending.

## Cost
A start reads seven small files once more. No format changes.
