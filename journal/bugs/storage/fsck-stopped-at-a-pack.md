# `fsck` stopped at a pack that it could not read

## How it showed
An independent review found it by reading, and a test showed it. With one unreadable pack, `fsck` named that pack and exited with 1. It said nothing of any other damage, and `--rebuild` listed none of it.

## Cause
It went on after a failed read of the disk, but took any failed read of the archive for an archive that is down.

## Fix
After such a read it asks whether the archive answers at all. If so, the pack is listed as `UNREADABLE`, its slots are not called lost, and the rest is checked.
It still stops if the archive is down or a folder cannot be listed, and so does a rebuild that needs the pack for a lost row of the index.

## Test
`so_it_does_with_a_pack`, in the store's `fsck.rs`, for each pack of the log and of spilled chunks, and `but_it_gives_up_after_five_packs_in_a_row`.

## Cost
Up to three more requests for each such pack. No format changes.

`fsck` waits for the bucket's 30 s at each pack whose read hangs, where it used to end at the first. So it ends once five in a row have failed, says so, and exits with 1.
The rest is then unchecked, and `--rebuild` lists nothing. Packs that hang among sound ones still take 30 s each.
