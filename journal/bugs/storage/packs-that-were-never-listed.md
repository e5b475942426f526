# The cue came though the bucket had lost a pack that was never listed

## How it showed

An independent review found it by reading, and [an earlier fix](gaps-of-old-packs.md) left it open, with a step for the operator to take by hand. It was then shown on real processes: four validators that only vote
spilled about 4,700 packs each under 77a5a8b, and one pack beyond the first 4,096 was deleted. After the upgrade that validator gave the cue, with nothing restored.

## Cause

77a5a8b listed 4,096 packs at most, and began an empty list if it found its own damaged. An upgrade adds the packs that the bucket still has. One that is gone by then leaves a disk
just like that of a validator that did not vote for its slots.

## Fix

The first start on the folder of an earlier release lists the unreleased slots as lost chunks, if it has ever evicted any. They are made up for like any others (S7). It leaves out the newest slots, as far back as each has its chunk
in the chunk store or in a listed pack without gaps. If its newest block is lost, it cannot tell where the slots end, and restores all its chunks (K6).

The list of losses is saved first, and then `spilled/index` notes that this was done. Nothing is deleted and no vote is withdrawn, so all validators can upgrade together.

Counting the list was not enough. A release shortens a list that was full, and damage empties it. The releases between delete the old list, and their folders do not tell whether there was one. So all are treated alike.

## Test

These failed before, in `store/tests/store/upgrade.rs`: `so_are_those_of_packs_that_its_list_had_no_room_for`, `each_of_those_is_owed_wherever_the_power_fails_in_its_upgrade`,
`they_are_owed_once_if_a_release_between_has_opened_the_folder` and `all_its_chunks_are_in_doubt_if_it_cannot_tell_how_far_they_went`.

The four validators above were upgraded once, on a busy machine: three directly and together, and one by way of a release between. They were killed halfway. They went on saving, and each downloaded the 6,150 slots in one to two minutes.
The deleted slots were then read with two validators down, and a restart downloaded nothing more. With one that only votes and three that download, nothing was downloaded.

## Cost

`spilled/index` has one more byte, which earlier releases ignore. A validator that downloads, or is released soon, pays next to nothing. While more than f only vote, nothing is released, and few validators have voted for every batch.
So each that only votes then downloads nearly all the unreleased log once, even if a later release than 77a5a8b founded it, and its archive keeps its chunks a second time. Its cue waits for that. Until then `fsck` lists those slots as missing chunks.
