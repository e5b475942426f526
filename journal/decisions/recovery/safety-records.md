# Safety records: a journal of our own, written twice

**The problem.** Every vote waits for its record to be durable, and up to 128 validators share one disk
in the lab. And a start must tell "this was never synced" from "this was synced and is now damaged":
the first is every power cut, and the second means that the validator may contradict itself.

**redb against a plain journal.** Sixteen threads on one ext4 disk, each with its own file, committed
eight records of 200 bytes every 5 ms. Three runs of 4 s on a machine that was busy with other work, so
the tails say little. The load is sixteen whole logs that take 10 MB/s each.

| | bytes a commit | median, ms | under load, ms | p99 under load, ms |
| --- | --- | --- | --- | --- |
| redb 5.0.1 | 46,150 | 1.5, 1.6, 1.5 | 1.6, 1.6, 1.7 | 5.4, 5.6, 8.1 |
| the journal | 3,359 | 0.8, 0.7, 1.0 | 1.1, 1.3, 0.6 | 6.8, 5.3, 5.5 |
| the same, with a chunk of 20 KB first | 23,502 | 1.6, 1.3, 2.1 | 1.6, 1.7, 2.7 | 10.5, 10.6, 10.2 |
| one sync of a preallocated file, as a floor | | 0.3, 0.5, 0.8 | 0.6, 0.5, 0.7 | 5.7, 6.9, 5.8 |

redb would have been fast enough. We did not take it because a database that falls back to its last
good commit gives the one answer that we must not get: old records that look intact. The chunks and
the log need checksummed segments anyway, so the journal costs 140 lines more.

We expected the whole log's syncs to delay votes through the file system's own journal, and meant to
answer that with one preallocated log for chunks and records together. It could save about a
millisecond, at the price of writing every chunk twice. Not built.

**Damage in the last frame.** With checksums alone it looks like a tear. The usual cure is a second
sync, of a commit mark. We write the mark after the sync and leave it unsynced: it survives a killed
process, and the next commit syncs it for nothing. That leaves a power cut *and* a flipped bit in the
last commit, so each commit is also written twice in a row. One flipped bit then costs no recovery at all.

**What the power-cut test found**, by cutting at every write of a short life, and again during recovery:

1. After a failed sync, good frames past the mark may exist only in the page cache, so reopening wrote
   them again, in place. But after a power cut those are promised frames that merely lost their mark,
   and a second cut tore them. Reopening now writes a new file. That needs room for a copy, so the
   chunk store keeps two segments in reserve, not one.
2. A new segment's name and the manifest that names it shared one sync of the folder. A cut could keep
   the second without the first, which then looked like a deleted file.

**A lost disk must stay lost.** Opening an empty folder writes a new journal. If that were all, a crash
before the validator had recorded that it is recovering would turn a wiped disk into a first start. So
the journal carries the loss until the first record is put.
