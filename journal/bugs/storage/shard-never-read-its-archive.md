# A shard never found damage in its archive

**Found by** two independent tests, of copies and of earlier leads, both run by a model.

**How it showed.** One bit flipped in a shard's pack. For 110 s beside healthy validators the shard never
read it, and its status was clean. With the validators off, reads stopped at that slot for good. While the
slot was also on the disk, `fsck` passed too.

**Cause.** A shard had no scrub, because it "owes nothing". But only validators can rebuild its slots, and
its archive exists for the day on which they are gone. `fsck` took the disk's copy if there was one.

**Fix.** A shard reads its packs at 2 MB a second, and goes on where it was after a start. It forgets what a
pack has lost, and so copies that again from its disk, or has it fetched again. `fsck` reads both copies.

**Cost.** Up to 2 MB a second from the archive while a pass runs.

**Test.** `a_shard_finds_harm_to_its_archive_though_nobody_reads_it`.
