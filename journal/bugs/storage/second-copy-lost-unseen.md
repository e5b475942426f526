# A bad pack hid the loss of its second copy

## How it showed
An independent review found it by reading, and a test showed it. A pack was unreadable or damaged, and its slots had a second copy with `-2` after the name. That copy was deleted.
The cue stayed until the scrub or a reader came there, which can take days. The loss of any other pack shows at the next listing of its folder.

## Cause
A listing is held against the thinned slots and the spilled chunks by names alone, and the bad pack still had its name.

## Fix
The validator remembers which packs it has put or listed beside another with the same slots. If a later listing lacks one, a search begins.
That did not need to outlast a restart while the first pass read everything, and is now in [the bookmark](../../decisions/storage/a-start-that-does-not-reread.md). It remembers up to 65,536 packs, and leaves any more to the scrub.
A pack that is passed over does not count, so the operator can delete it and keep the cue.

## Test
`a_bad_pack_does_not_hide_the_loss_of_its_second_copy` and `nor_does_a_bad_pack_of_stand_ins`, in the store's `lost_copies.rs`.

## Cost
See [the costs](../../measurements/costs-of-the-bug-fixes.md). No format changes.
