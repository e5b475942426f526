# A bucket that was kept is restored all the same (open)

## How it showed

In an independent review, a validator that had lost its disk and kept its bucket downloaded 422 MB of a log of 492 MB, and uploaded every
object again. The operator's guide says that what is in the bucket need not be restored.

## Cause

The whole log grows only by retrieval, in slot order, and a slot counts as restored only once it is in the log.

## Fix

None yet. The log would have to take thinned slots over from the archive, and retrieval would have to skip them. Meanwhile the bucket serves
peers as soon as the validator has fetched the blocks again, since it looks a chunk up by its header. That takes a quorum of the others, so it is
not "at once". Nothing is lost but time.

## Test

`what_an_archive_has_kept_need_not_be_restored`, which is expected to fail.
