# A gateway that had lowered the retention undid every later raise

## How it showed

An independent test of the gateway lowered an account from 48 to 24 hours by the manual. A day later a standby raised it to 72, and paid a key. The first gateway still kept 24, and paid that key again after 30 hours.

## The cause

`--lower-keep-hours` held for the life of the process.

## The fix

Lowering is now one act. A gateway with the flag takes over as soon as it has read the chain, also as a standby, and the flag is spent once the chain promises no more than it does. It stays spent when a failed disk makes the process open its folder again.
We did not note it in the folder, since an operator who lowers twice to the same hours would then be ignored.

## The test

`the_word_to_lower_is_spent_at_once_and_undoes_no_later_raise`.
