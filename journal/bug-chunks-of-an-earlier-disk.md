# The chunks of an earlier disk passed for those of its successor

## How it showed

An independent review did several random harms in a row to a validator's stores. In 3 of 3,300 such stories the disk was replaced, and later
files of `chunks/` were put back from a backup of the disk before. The validator then gave the cue, though it had lost chunks that it had voted for since.

## Cause

The journal knew how long each segment had been, and that shows an old copy of the same disk. A disk that has lived longer has
more segments, or longer ones, so nothing seemed to be missing.

## Fix

Each chunk is stored with the number of the newest block. The journal and the manifest now keep the highest of those, which is lower on any earlier
disk. A chunk store that is behind the journal in it is a loss. An older segment that is put back alone from such a disk is still told only by its size.

## Test

`the_chunks_of_an_earlier_disk_do_not_pass_for_those_of_its_successor`.

## Cost

A few bytes at the end of each group in the journal, and of the manifest. Earlier releases overlook them.
