# A legacy end that fell after it was counted

**One liar could make the cluster take slots for released that no new disk would get back. A validator now counts towards a release only with an end that can never fall.**

## The problem

[Ending releases](../../decisions/storage/ending-releases.md) lets a prefix count as released once q validators have retrieved it below their legacy ends. Lemma 16 took for granted that those validators keep naming such an end.
But an end is also lowered, since a new disk may have had to guess it. An independent review found the gap by reading. With four validators, whose honest ends are 100, 50 and 50:

1. The liar names 100 to the second validator, which rises to 100. It names 0 to the first, which falls to 50 in the same second.
2. The second has not heard of that fall. With its own claim and the liar's it counts q, and takes 100 slots for released.
3. The liar names 0, and the second falls to 50. It and the liar are f + 1, so the others take the release too.

Everybody now has a release of 100 and an end of 50. A new disk neither owes shares of the slots in between nor retrieves them, and says that it is restored. Disks that are replaced in turn lose those batches.
The simulator could not find this, since none of its liars names false bounds. A search over random lies and late claims among three honest validators now guards it.

## The options

| option | why not |
| --- | --- |
| Never lower an end. | A new disk that has guessed would download the whole log, and name that end for good. |
| Never lower it below what was retrieved. | The same for whatever it downloads in the second before it hears its peers. |
| Never raise an end, and drop the rule of the q who have retrieved. | It is simpler, and sound. But that rule is the only way out for a new disk that waits for a release of 77a5a8b which few have heard of. |
| Keep the end at least as high as the release. | That saves the clean batches. But the signers of one unclean batch could split into some with verdicts and some with chunks, and too few of either. |
| **Name a third number, which k ends have confirmed and which never falls, and count only that.** | Chosen. It replaces the rule that raised an end. It also covers the release, so a validator never forgives itself shares that it would not retrieve. |

## A guess that was not needed

A story later found a validator that only votes, and had downloaded 63 slots on a new disk. We suspected a change to the order of offers, which had only changed the history.
The retriever weighed its peers' ends once a second. This validator voted 0.69 s after its start, and so guessed an end of 63, though all six peers had 0. It lowered that at 1.05 s. Nothing was lost but the download.

A peer's first end is now weighed at once. Weighing every claim would cost a pass over all validators for each message, and a first end comes only once from each peer.
A new disk that votes before n − k + 1 peers have named an end still guesses, as it must.

## What is left

A validator with a new disk counts among the f. If f others lie at that time, they can give it any end, and then confirm that for all. Nothing is lost by it, but new disks then download the log up to that end, even if they only vote. [The cut-over now bounds that](../members/an-expelled-liars-claim.md).
So a cluster that was founded with signed batches, which no earlier program can have run, does not listen to peers in this matter.

`a_liar_and_a_new_disk_that_repeats_its_end_confirm_no_legacy_slots` shows it, and is expected to fail. The new disk cannot do better. It hears f name an end and all others name none, just as if those f were the honest signers of a release that its lost disk had signed too, with the liars now denying it.
Nor can the others leave its word out, since disks are replaced in turn until every word is such a repetition, and a true release would then be forgotten. That would lose data, where this costs a download.

**On real processes** it repeats as described. Four validators were upgraded from 190bdfcc with an end of 2, and one had its own list edited to name 1,000,000. That changed nothing until another got a new disk.
All four then confirmed the false end, and a second new disk that only votes downloaded 132 of 134 slots. Without the edit it downloaded one.

**Untried.** A validator that has heard n − k + 1 ends knows that no release goes beyond their highest. It could name that bound as a fourth number, and a new disk could believe f + 1 such bounds.
The argument above does not rule this out, since it assumes today's messages. It changes the wire, and 0.3.0 would name no such bound.

**Keeping that bound to oneself does not help.** We worked through a validator that confirms nothing beyond the lowest bound that it has seen. That is safe, since it is as if some claims had not arrived, and it changes no message.
The old disks then keep the true end. But the new disk has confirmed the false one, by its own word and the liar's, and names it for good. The next new disk hears one peer name it, which is all that the first had heard, and downloads as far.
So only the first new disk can stop this, and it needs the fourth number. That must also be durable, or a restart beside the new disk forgets it. We wrote no code for either: a mistake in these bounds loses data, and the bug costs a download.
