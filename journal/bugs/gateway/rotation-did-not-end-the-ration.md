# An application was refused for its share of an audit disk that was mostly empty

**Found by** [an independent test, run by a model](../../reviews/testing-tails-and-the-seals-memory.md). After 18 rotations that moved the file to another disk, an application got 503 with 68% of the disk free.

**Cause.** A rotation was told by the inode. A truncated file keeps that, and on ext4 a new file gets the inode of the one just deleted. So the bytes of all earlier files still counted.

**Fix.** A file also counts as rotated when it is shorter than the last write left it.

**Cost.** None.

**Test.** `every_way_of_rotating_counts_once_and_a_reopened_file_does_not`.
