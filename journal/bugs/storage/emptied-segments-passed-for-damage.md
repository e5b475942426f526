# Segments that a start had emptied went on passing for damage

**Found by** an independent test of [the last resort on a full disk](start-could-not-move-chunks.md), run by a model.

**How it showed.** Nothing was lost, but `status` named damage after the cue, `fsck` listed 17 files and blamed the hardware, and each restart searched again.

**Cause.** Segments are deleted in order, and only while the store is crowded. Emptying had ended the crowding, so the empty files stayed.

**Fix.** With a bucket, eviction goes on while any closed segment is an empty file. The status leaves out the files that this process has emptied itself, so a real truncation still shows there.

**Cost.** The oldest chunks go to the bucket earlier than they had to. That one start still logs damage and searches, and a restart or an `fsck` before the eviction still names the files.

**Test.** `chunks_leave_a_full_disk_without_a_reserve_though_the_oldest_is_unordered` now demands a clean status and a clean `fsck`.
