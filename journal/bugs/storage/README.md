# Storage: bugs

Each page says how the bug showed, its cause, the fix and the test. A later [decision](../../decisions/storage/README.md) may have replaced the fix.
The bugs that are open today are in [KNOWN-ISSUES.md](../../../KNOWN-ISSUES.md).

- [A new disk downloaded the whole log if the mirrors had shards](a-new-disk-downloaded-the-whole-log.md)
- [`fsck` failed for ever after the tree had been repaired](fsck-failed-after-a-repaired-tree.md)
- [A bad pack hid the loss of its second copy](second-copy-lost-unseen.md)
- [A bucket that hung stopped a validator from serving anybody](hung-listing.md)
- [A bucket that was kept did not serve at once, and was restored all the same](kept-bucket-restored.md)
- [A bucket with Object Lock took no put](object-lock-took-no-put.md)
- [A bucket without TLS needed the system's certificates](plain-bucket-needed-certificates.md)
- [A bucket's error could show its credentials to every client](bucket-errors-echoed-credentials.md)
- [A bucket's failures did not say what was wrong](bucket-errors-without-a-cause.md)
- [A chunk that was stored after its block was taken for void](chunk-stored-after-its-block.md)
- [A chunk was deleted on the word of a cache](deleted-on-the-word-of-a-cache.md)
- [A damaged recent block halted the log at the next restart](damaged-recent-block.md)
- [A download that could not be written stopped in silence](silent-write-errors.md)
- [A download that filled the disk kept the log from being thinned](failed-append-stopped-thinning.md)
- [A file that was deleted during a start ended it](file-deleted-during-a-start.md)
- [A folder that was there was taken to be durable](unsynced-folders.md)
- [A forged pack could hide a loss behind a true leaf or a matching CRC](forged-forms-and-sums.md)
- [A forged pack of spilled chunks passed the scrub](forged-spilled-chunks.md)
- [A full disk without a reserve stayed full after its bucket was back](full-disk-without-a-reserve.md)
- [A gap in a pack slowed restoring](a-gap-in-a-pack-slowed-restoring.md)
- [A half-made store passed for one with a genesis record](half-made-store.md)
- [A legacy end that fell after it was counted](a-legacy-end-that-fell.md)
- [A log that a repair cut back was not retrieved again](unnoticed-cut-back.md)
- [A lost archive was never noticed, and the runbook abandoned one](lost-archive.md)
- [A lost disk was never restored after one unclean batch](unclean-batch-never-restored.md)
- [A lost last write passed for a torn tail](lost-last-write-passed-for-a-torn-tail.md)
- [A mirror never mended its bucket, and `fsck` passed it](mirror-never-mended-its-bucket.md)
- [A mirror or shard deleted its last sound copy](last-sound-copy-was-deleted.md)
- [A mirror reported mended damage for ever](a-mirror-reported-mended-damage.md)
- [A mirror's new disk believed a bucket that had only leaves](a-new-disk-believed-its-buckets-leaves.md)
- [A mirror with a kept bucket ignored `--from`](adopting-overtook-the-first-slot.md)
- [A mirror that began late reported damage to its sound manifest](late-mirror-reported-its-manifest.md)
- [A node that was uploading downloaded a pack again for each slot](any-put-kept-a-pack-out-of-the-cache.md)
- [A once restored validator refused recent reads while its bucket was down](restored-validator-refused-recent-reads.md)
- [A pack whose reads hung held up thinning, and an unreadable one a start on a full disk](thinning-behind-a-bad-pack.md)
- [A passed `fsck` counted as failed after a power cut](passed-fsck-came-back-as-failed.md)
- [A peer passed on a cue that was old, or incomplete](cue-heard-from-a-peer.md)
- [A proxy's page passed for the bucket's answer](a-proxys-page-passed-for-the-bucket.md)
- [A read of the scrub that hung stopped thinning and uploads](a-hung-scrub-stopped-uploads.md)
- [A rebuild hid one loss and caused another](a-rebuild-that-hid-losses.md)
- [A rebuild skipped the archived pieces of an index, and no listing missed one](rebuild-skipped-archived-pieces.md)
- [A repaired shard was slow to read for good](repairs-and-new-packs-shared-pages.md)
- [A restart began a search anew, and short runs never moved the scrub](a-restart-began-a-search-anew.md)
- [A restart forgot damage that was already found](a-restart-forgot-found-damage.md)
- [A restart forgot damage, although the witness answered](witness-was-not-told-of-damage.md)
- [A restored archive served its slots up to a hundred times slower](repairs-in-overlapping-packs.md)
- [A saved batch that was read as garbage was saved again by a retry](garbage-in-the-retry-cache.md)
- [A shard deleted its last copy on the word of an old reading](deleted-on-the-word-of-an-old-reading.md)
- [A shard that was behind its bucket showed no gap, and passed `fsck`](a-shard-behind-its-bucket-showed-no-gap.md)
- [A shard never found damage in its archive](shard-never-read-its-archive.md)
- [A shard's `fsck` passed without `owner`, its list of losses or its catalogue](shard-fsck-passed-without-its-small-files.md)
- [A slow archive stopped the download, and nothing said why](slow-archive-in-silence.md)
- [A start needed room that it could not make](start-on-a-full-disk.md)
- [A start on a full disk archived before it had shut earlier releases out](way-back-from-a-full-disk.md)
- [A start on a full disk deleted a segment before its manifest said so](segment-deleted-before-its-manifest.md)
- [A start on a full disk without a reserve could not move its chunks](start-could-not-move-chunks.md)
- [A start waited for a hung bucket once a liar had been caught](start-waited-for-a-liars-block.md)
- [A starved validator gave up on every peer, again for each new slot](restore-gave-up-on-every-peer.md)
- [A stop took 4 s while the bucket hung](stop-that-took-4-s.md)
- [A validator on a full disk paged nobody](full-disk-never-paged.md)
- [A validator stayed halted if its bucket had failed a start on a full disk](halted-after-the-bucket-was-back.md)
- [A validator stayed halted, and uploaded one pack without end](eviction-on-a-full-disk.md)
- [A validator with a full chunk store looked like any voter](a-full-chunk-store-looked-like-voting.md)
- [A verdict that was found missing was not listed as a loss](missing-verdict-was-no-loss.md)
- [After `fsck --rebuild` as root, the validator could not start](rebuild-by-root.md)
- [After an old manifest and a failed write, a validator erased its own log](old-manifest-in-a-reopening.md)
- [After an upgrade, a validator that only votes withheld its cue while a former liar was down](no-release-after-an-upgrade.md)
- [An earlier release would open a folder whose packs it cannot read](way-back-to-an-earlier-release.md)
- [An old catalogue hid the loss of restored shares](an-old-catalogue-hid-restored-shares.md)
- [Another's packs were taken for one's own](foreign-packs.md)
- [Chunks were deleted for a release that a crash could forget](release-used-before-it-was-saved.md)
- [Copies of unreadable own batches filled the disk](copies-of-unreadable-batches.md)
- [Damage among spilled chunks was never restored](lost-spilled-chunks.md)
- [Each upload listed its whole folder](each-upload-listed-its-folder.md)
- [Forged buckets could mislead the reader of an old mended batch](forged-recodings.md)
- [Gaps in a kept archive stopped or slowed a new disk](gaps-in-a-kept-archive.md)
- [Garbage in a reopening still cut the blocks, the log and the chunks](garbage-in-the-other-series.md)
- [Garbage that was read during a reopening cost accepted transactions](garbage-during-a-reopening.md)
- [Junk behind the log's index withheld the cue](junk-behind-the-index.md)
- [Losses were forgotten, and `status` gave the cue too early](forgotten-losses.md)
- [Old copies of several files hid a loss from each other](old-copies-that-agree.md)
- [One damaged file in `own/` held up every submission and current read](damaged-own-batch-held-up-all.md)
- [One unreadable batch that was long ordered stopped all submissions](unreadable-ordered-batch.md)
- [Packs stayed passed over long after an outage, and were called damaged](passed-over-for-too-long.md)
- [Polls of dormant accounts stopped payments while a bucket hung](dormant-accounts-stalled-payments.md)
- [Readers of archived blocks starved each other](readers-of-old-blocks-starved-each-other.md)
- [Reading back made a validator stop voting sooner while its bucket was down](outage-stopped-votes-sooner.md)
- [Reads that failed now and then kept the cue away for good](pass-that-never-ends.md)
- [Repaired damage held the alarm on, and a shard never showed any](repaired-damage-held-the-alarm.md)
- [Repairs of a lost archive filled the disk](repairs-that-filled-the-disk.md)
- [Repairs were archived under the name that could not be read](second-copy-under-an-unreadable-name.md)
- [Repairs were not read back after the manifest was lost](repairs-after-a-lost-manifest.md)
- [Restoring crawled when the peers' disks were slow](restoring-from-slow-disks.md)
- [Saving stayed stopped after the buckets were back](eviction-stopped-after-an-outage.md)
- [Scattered damage was repaired at one run of slots a second](scattered-damage.md)
- [Segments of the chunk store vanished without a trace](chunk-segments-that-vanish.md)
- [Segments that a start had emptied went on passing for damage](emptied-segments-passed-for-damage.md)
- [The check of the chunk store raised a false alarm, and kept a true one from `fsck`](check-of-the-chunk-stores-start.md)
- [The chunks of an earlier disk passed for those of its successor](chunks-of-an-earlier-disk.md)
- [The cue came though a pack or a segment of chunks stayed unreadable](cue-despite-unreadable-files.md)
- [The cue came though the bucket had lost a pack that was never listed](packs-that-were-never-listed.md)
- [The cue came while the tree still had holes](holes-in-the-tree.md)
- [The earlier release wrecked an upgraded folder](earlier-release-wrecked-an-upgraded-folder.md)
- [The move to a bucket failed with some prefixes](odd-bucket-prefix.md)
- [The name of a pack could excuse a gap that a forger had made](gaps-of-old-packs.md)
- [The scrub of a bucket stopped the download on a thin link](scrub-starves-the-download.md)
- [The size of the archive began at 0 after each start](archive-size-after-a-restart.md)
- [The status named a sound pack when the archive's owner could not be read](unreadable-owner-unnamed.md)
- [Thinning without a reserve gave up after one failed deletion](thinning-gave-up-after-one-failure.md)
- [Two `view-key new` at once lost a secret key](small-files-were-each-written-in-their-own-way.md)
- [Unclean batches beside a lost pack: no cue for ever, or a false one](unclean-chunks-beside-lost-packs.md)
- [Validators that shared a prefix all claimed it](shared-prefix.md)
- [What a plain `fsck` has found was not known to the validator](plain-fsck-tells-nobody.md)
- [Whoever could write to a bucket could make its validator lie](forged-packs.md)
- [Writes that reported success, and went astray](writes-that-went-astray.md)
- [`fsck --rebuild` locked the earlier release out of a shard's folder](rebuild-locked-the-earlier-release-out-of-a-shard.md)
- [`fsck` passed a disk whose newest blocks were gone](fsck-and-the-newest-blocks.md)
- [`fsck` passed a validator that had lost all its chunks](fsck-and-a-loss-in-the-journal.md)
- [`fsck` passed damaged framing that no power cut can leave](fsck-passed-damaged-framing.md)
- [`fsck` passed harmless damage that no power cut can leave](fsck-and-harmless-damage.md)
- [`fsck` said that data was lacking after it had been restored](fsck-after-a-restoration.md)
- [`fsck` stopped at a pack that it could not read](fsck-stopped-at-a-pack.md)
- [A mirror's bucket never advanced if it took fewer than four uploads at once](four-packs-at-a-tight-bucket.md)
