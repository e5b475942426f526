# After an upgrade, a validator that only votes withheld its cue while a former liar was down (partly open)

## How it showed

A tester found it, on real processes. Under 77a5a8b, one of four validators sent unclean batches, and one that only votes missed some of their chunks and was stopped. The others released those slots and deleted their chunks.
All were upgraded, and the liar stayed down. In 3 runs of 10, the one that only votes then gave no cue for as long as it was watched, which was 100 to 150 s. It had lost nothing.

## Cause

The upgrade [makes it owe](bug-packs-that-were-never-listed.md) the slots that it cannot account for, and it downloads that far. For an unclean one it then needs a stand-in or a release (S7).
The chunks for a stand-in were gone, and 77a5a8b kept no acks of a release to pass on. It asked for new acks only on the end of its newest block, which it never retrieves. So only two could sign.

## Fix

While it wants a stand-in, a validator also collects q acks on the prefix that it has retrieved, which it can sign itself. The usual collection stays open beside that one.
It is a release like any other: it takes q true acks, of signers that have retrieved every slot below. No proof needs the prefix to end with a block, and peers have always signed whichever they were asked for.

## Test

`one_that_only_votes_is_released_from_its_own_prefix_and_only_by_q_signers`, in `node/tests/reading/stand_ins.rs`, failed before. `one_release_of_its_own_prefix_is_collected_beside_the_usual_one_which_ends_it` holds the bounds.
The tester's case gave the cue in all of 12 runs, after 6 to 32 s on a busy machine.

## Cost

At most one more collection of acks a second, and only while a stand-in is wanted. No message or format changes.

## What is left

There may still be fewer than q who can sign, if *another* validator only votes and f are down. A validator that owes such a slot then withholds its cue until one of those is back or downloads.
That was found by reading, during this fix, and `so_is_one_that_needs_the_ack_of_another_that_only_votes` is expected to fail.

Acks on its own prefix were tried, and are too few there. Two other ways were weighed and not built. To take the peers' word for their release needs a new message, and with f down only one of them may have been released.
To drop the debt gives a false cue to a validator that did lose that chunk, and whose disk looks the same.
