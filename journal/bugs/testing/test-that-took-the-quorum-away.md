# A test took the quorum away, and failed on the warning

## How it showed

On a very busy machine, `every_validator_of_five_reads_the_same_log_and_has_nothing_to_complain_of` failed in 4 of 12 runs. A developer met it while testing another fix.

## Cause

The test stops its five validators one after the other, and allows no warning. If that takes long enough, the last ones warn that they have no quorum, which is true.

## Fix

The test allows that one warning, and only from the second stop on, at the validators that outlast it. Any other line counts as before.
