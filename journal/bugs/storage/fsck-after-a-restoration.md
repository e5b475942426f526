# `fsck` said that data was lacking after it had been restored

## How it showed

Two testers found it on real processes. A closed segment of `chunks/` or `own/` was damaged, and the validator restored what it held and gave its cue. `fsck` still said that
it "lacks data that it should have", though storage.md said that such a report ends once restoring begins. And a `release` with one bad copy still failed after `--rebuild`.

## Cause

A chunk comes back as a part of the whole log, and the bad frame stays until its segment is evicted. The frame no longer says which batch it held, so
`fsck` cannot look for that batch elsewhere, as it does for a slot or a block. The rebuild never opened `release`.

## Fix

The rebuild writes `release` anew from its good copy. If both are bad it leaves the file, so that the loss shows.

For segments, the message and the document now say what is known: they are damaged, and their contents are lacking unless a cue has come since. `fsck` still exits 1, and each
start still restores again. To stop that, the disk would have to remember which damage has been made up for. A mistake in that record, or an old copy of it, would
hide a new loss in the same segment and give a false cue, which is worse than a needless search.

## Test

`a_rebuild_mends_the_acks_of_a_release_from_their_second_copy_and_hides_no_loss_of_both`, and `fsck_does_not_say_that_a_validator_lacks_the_chunks_that_it_has_restored`.

## Cost

None.
