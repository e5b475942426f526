# A spare believed a thief's word about keys of 0.3.0

**Found by** reasoning about [the rule for those keys](keys-of-0.3.0-had-no-stated-retention.md).

## How it showed

A gateway of 0.3.0 with 72 hours paid a key in slot 11, and was upgraded with 1 hour. A thief started a gateway with `--lower-keep-hours`. The usual folder got a spare and filled up, and the key counted again in slot 64.

## The cause

A spare took back a lowering only to hours that some gateway had stated. That keys were unstated was forgotten at the first batch that stated a retention for all, whoever had signed it.

## The fix

A folder that has read keys of 0.3.0 remembers which key, in which slot, has stated their retention. A spare that doubts that batch's times doubts its word too, and treats the keys as unstated again.
An empty folder likewise walks back past such a batch.

The doubt does not arise if the word was the folder's own, or lies before `--stolen-since`. It ends once a later signing key has paid or lowered. It cannot end with time, as that about [a lowering](spare-doubted-for-too-long.md) does, since the hours are unknown.

## What it costs

In an account that has paid under 0.3.0, the first change of key can need `--stolen-since` or `--lower-keep-hours`, at a folder that has read the word from another gateway. If that folder has forgotten keys and the chain does not fit, it says 503 of unknown keys until then,
or until another gateway has paid with the spare. Otherwise it pays, and warns. The thief is cut off at once in either case.

We had earlier turned this down, as it would stop a standby at every change of key. It is only the first, and a second payment is worse than a restart.
To doubt the word only for keys that the folder still has would have cost less, and left the hole open at every full folder.

A folder that began empty behind the word, and has since run for the retention with the stolen key, has never met those keys. It knows of no word to take back, as it knows of no lowering from before its beginning.
An independent test has shown that on real processes, and it stays open. Its folder is the same as that of any standby that was added to an honest account, so each of those would have to read the whole chain at a change of key, or refuse.
A spare on an empty folder does so already. `a_spare_takes_back_a_thiefs_word_from_before_its_folder_began` is expected to fail.

## The tests

`a_spare_takes_back_a_thiefs_word_about_keys_of_the_last_release` pays twice without the fix. `a_spare_keeps_a_word_that_was_its_folders_own_came_before_the_theft_or_is_repeated` holds the ways out.

This fix changed the label's layout. Folders of 0.3.0 and before open whole. But an independent test showed that a folder of an unreleased build, such as caeb130e, loses its history and reads the chain again, like an empty one.
After a leap of the writer's clock it then paid young keys twice, as [an empty folder does](old-folder-fills-with-expired-keys.md). We added no reader for a layout that was never released.
