# The operator's word for one disk vouched for another

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** Three of four validators got `--moved` before their first start with a witness, and a snapshot was taken then. Later their witnesses were emptied, and `--moved` was run again, on the newest disks or on empty ones.
The snapshots were then put back. They voted at once, and a saved transaction was lost.

**Cause.** A journal that had never had a witness recorded that its witness had reached the counter 0. Every note reaches that, also the word for any other disk. And `--moved` wrote its word before it looked for a journal.

**Fix.** The word stands for the stamp after the disk's last, and the journal records that counter. So only this very word, or a stamp that is made after it, vouches for the disk.
`--moved` takes no word for a disk that has no journal or is recovering, since such a disk has no last stamp.

A random name for each word would have done too, but needs another field in the journal. Two disks with the same last counter have made the same promises, unless the log has already forked.

**What it costs.** `--moved` now fails on a validator that is recovering. It used to report success there, and change nothing.

**Test.** `the_operators_word_for_one_disk_vouches_for_no_snapshot_from_before_the_first_start`.
