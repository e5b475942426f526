# A thief's false times made the spare pay twice

## How it showed

An independent check of clients' requests against the promises ran a stock gateway with a stolen key and a clock that jumped two days. The spare then paid a key of a minute before again. That happened on an empty folder, also when `--stolen-since` was added at a second start. A second test showed it on a standby's old folder.

## The cause

The times that an earlier key had signed were believed unless the operator said otherwise, and a folder never revised what it had concluded from them.

## The fix

An earlier key's times count only on the operator's word. The label keeps two dates for each segment: one by signed times, and one by the folder's own clock. A start with a later key falls back to the second, and reads the chain again if the history is then too short. [The design](../../decisions/gateway/how-far-back-a-history-reaches.md) says what that costs.

## The test

`a_spare_doubts_a_thiefs_times_even_if_its_folder_has_believed_them`, `an_earlier_keys_times_are_believed_only_on_the_operators_word`, and `a_spare_pays_after_a_thief_has_signed_invalid_batches_and_false_times`, which no longer names a slot.
