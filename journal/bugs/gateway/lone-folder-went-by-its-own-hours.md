# A full folder of a lone gateway of 0.3.0 went by whatever hours it was given

**Found by** reasoning about [the rule for keys of 0.3.0](keys-of-0.3.0-had-no-stated-retention.md), to which it was the one exception.

## How it showed

A lone gateway of 0.3.0 with 3 hours and 8 MB filled its folder, and paid a key in slot 339. A copy of that folder was upgraded with 1 hour, and paid on. After 2.4 hours the key counted again, in slot 367.

## The cause

Such a folder cannot keep all its keys, so we had let it take its own `--keep-hours` for those that 0.3.0 had. Nothing tells an unchanged setting from a lower one.

## The fix

The exception is gone, with the state that it needed. That folder now does what every other does: it answers the keys that it has, and says 503 of others until it is started with `--lower-keep-hours`, or has read the whole chain.

We also thought of keeping the keys for as long as the folder's oldest, since 0.3.0 forgot none before its hours had passed. But those may have been raised since it last forgot one.

## What it costs

A lone gateway whose folder was full under 0.3.0, in an account with no takeover since its first, stops taking new keys if it is upgraded without the flag and its chain does not fit. The changelog already asked every gateway for that flag, and the 503 names it.
With the flag it pays at once, and downloads nothing.

## The tests

`a_copy_of_a_lone_writers_full_folder_keeps_its_keys_for_the_originals_hours` and `a_lone_writer_of_the_last_release_does_not_speak_for_its_keys` fail without the fix.
The first used to require that the copy pays. `a_lone_writer_whose_folder_was_full_goes_on_for_good_on_the_operators_word` is the former test of the exception, with the flag.
