# A mirror never mended its bucket, and `fsck` passed it

**Found by** independent tests of storage and of copies, run by a model.

**How it showed.** A sector went bad in a pack of slots and in one of proofs. `fsck --rebuild` called the
first repaired, the mirror read neither, and offline reads stopped there for good. `fsck` also passed a
mirror whose bucket had lost every pack. A thinned slot that peers had repaired reached only the disk.

**Cause.** The scrub skipped slots that were also on the disk, and had no pass for proofs or handovers.
`fsck` read only what a listing showed, and excused the bucket while the disk had the slots.

**Fix.** The mirror reads all four sections again and again. It copies a lost or repaired slot within
seconds, and strikes a bad pack of proofs, which has it gathered again. `fsck` reads each slot from the bucket
as a reader would, and holds the proofs against the catalogue. A damaged pack counts as repaired only if sound
ones hold all its slots. `--rebuild` copies the lost slots itself.

**Later.** `fsck` still passed blocks whose proofs had never been put. [One list of gaps](../../decisions/storage/one-list-of-gaps.md)
has since replaced the striking, and also made a late mirror put lost handovers again.

**Cost.** Up to 2 MB a second for each section while its pass runs.

**Tests.** `any_harm_to_a_mirrors_pack_fails_fsck_until_the_running_mirror_has_put_it_again` and
`a_slot_that_a_mirror_has_fetched_again_goes_to_its_bucket_at_once`.
