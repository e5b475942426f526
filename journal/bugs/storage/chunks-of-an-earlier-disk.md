# The chunks of an earlier disk passed for those of its successor

## How it showed

An independent review did several random harms in a row to a validator's stores. In 3 of 3,300 such stories the disk was replaced, and later
files of `chunks/` were put back from a backup of the disk before. The validator then gave the cue, though it had lost chunks that it had voted for since.
A second review, with tests of the store, found the same with one segment, with the manifest alone, and with another validator's files, whose chunks it then served as its own.

## Cause

The journal knew how long each segment had been, and that shows an old copy of the same disk. A disk that has lived longer has
more segments, or longer ones, so nothing seemed to be missing.

## Fix

Each chunk is stored with the number of the newest block. The journal and the manifest now keep the highest of those, which is lower on any earlier
disk. A chunk store that is behind the journal in it is a loss.

The journal also keeps a sum of each segment's chunks, and the manifest that of the segment which was evicted last. Each read and eviction holds its chunk against those sums, since a file
can be swapped while the validator runs. A start verifies the first chunks of each segment, and if one is not its own, it keeps only those that are.
A store that has evicted all segments that the journal knows, and is past its newest block too, is of another log.

## Test

The store's `other_disks.rs`. Each of its tests failed without its part of the fix, and one guards against a false alarm.

## Cost

A few bytes at the end of each group in the journal, and of the manifest. Each chunk takes 8 bytes more of memory, and a start hashes four chunks of each segment.
