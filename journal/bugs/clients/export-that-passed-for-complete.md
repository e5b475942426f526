# A survivor's export passed for complete while it was still downloading

## How it showed

A tester found it on real processes, by following the runbook for more than f lost disks. Both survivors had ordered 299 slots, and one lagged in
downloading. Its export printed 0 of 301 saved transactions, and ended with the error that the runbook gave as the sign of a complete one.

## Cause

Rule O8's refusal had the same words whether the prefix had reached all that was ordered or was still growing.

## Fix

A validator whose prefix is shorter than what it has ordered now says that it "has yet to download" the rest. Only otherwise does it say that it "cannot tell how far
the log goes". So the runbook's sign is true even for an operator who has the old text. The new text also says what to wait for, and when to give up: the
survivors may have too few chunks of the last slots.

## Test

`the_export_of_a_survivor_that_is_still_downloading_does_not_pass_for_complete`, which holds both errors against the runbook's words.

## Cost

None. The status code is the same, and no client reads these words.
