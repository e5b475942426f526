# After an upgrade, a validator that only votes withheld its cue while a former liar was down

[Ending releases](../../decisions/storage/ending-releases.md) has since mended this, but for one narrower case. The page tells how it stood before.

## How it showed

A tester found it, on real processes. Under 77a5a8b, one of four validators sent unclean batches, and one that only votes missed some of their chunks and was stopped. The others released those slots and deleted their chunks.
All were upgraded, and the liar stayed down. In 3 runs of 10, the one that only votes then gave no cue for as long as it was watched, which was 100 to 150 s. It had lost nothing.

## Cause

The upgrade [makes it owe](packs-that-were-never-listed.md) the slots that it cannot account for, and it downloads that far. For an unclean one it then needs a stand-in or a release (S7).
The chunks for a stand-in were gone, and 77a5a8b kept no acks of a release to pass on. It asked for new acks only on the end of its newest block, which it never retrieves. So only two could sign.

The same holds for a validator that downloads, if *another* only votes and f are down. That was found by reading.

## A fix that was undone

While it wanted a stand-in, a validator also collected q acks on the prefix that it had retrieved, which it can sign itself. The tester's case then gave the cue in all of 12 runs.

Another tester found a worse bug in that, on real processes. Such a prefix may end inside a block, but a proof asks for acks on the end of the slot's block (C5). A signer that only votes, and has stopped
inside that block, never gives those. The other proof of an unclean slot is its chunks, and for that release they were deleted, or no stand-in was made.

Two of four validators only voted, and one or both lost a spilled pack and came to the cue. Then the liar went down. Verified reads stopped at an unclean slot of that block until it was back, in 4 runs of 5.
So the cue was false, where the old bug only withholds one. The change was taken out, and a release ends with a block again (C2).

## What is left

All of the bug. The cue comes once q can sign: when a validator that was down is back, or all that are up download.

**Untried:** one that only votes could download on to the end of the block, and collect its own release only there. That would not help where another only votes, since acks on its own prefix were too few there.

Two other ways were weighed and not built. To take the peers' word for their release needs a new message, and with f down only one of them may have been released.
To drop the debt gives a false cue to a validator that did lose that chunk, and whose disk looks the same.

## Tests

In `node/tests/reading/stand_ins.rs`, `one_that_only_votes_is_rid_of_what_peers_have_released_while_f_are_down` and `so_is_one_that_needs_the_ack_of_another_that_only_votes` are expected to fail.
`what_peers_have_released_stays_owed_until_q_sign_a_new_release` passes, and shows the way out. No test here has the case that undid the fix, so a new attempt needs one.

## The narrower case, looked at again

A new disk owes the share of an unclean batch whose chunks are gone, and at most f validators know why. It cannot tell that from a batch that was never released, whose holders are slow, and about which f lie. There its share is needed, so it must not give its cue.

Only q validators that have downloaded the slot end the doubt. To have those that know of the release download would pass `a_release_of_77a5a8b_that_only_a_few_have_heard_of_holds_up_no_new_disk`, but not the same story with other validators in the know.
To have all download on one peer's word would let any liar make those that only vote fetch the old log. So that stays the operators' choice.

**An attempt that was not kept.** Every validator retrieved the log up to its confirmed end, which f liars alone cannot raise. The expected failure then passed. Of the other stories of legacy slots and of only voting, just the one that asserts the wait failed.
But each validator that only votes would download the whole old log at its next upgrade, in every such cluster, to spare a few a withheld cue. With [a false end](a-legacy-end-that-fell.md) it would download more still.
It could be narrowed to the time in which peers name different releases. That was not tried.

## How it ended

Releases are gone, and every validator now retrieves all legacy slots (H11), as in that attempt. So any q sound validators have the verdict, whoever has heard of the release.
`a_release_that_only_a_few_have_heard_of_holds_up_no_new_disk` shows it. The proofs listed the gap in Lemma 28 for a while longer, by oversight.
