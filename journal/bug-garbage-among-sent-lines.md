# After a power cut, `submit --key --lines` could refuse its own lines for good

## How it showed

The check of the promises, with seed 4712, cut the power as the hashes of new lines were being synced. Every later run of the same command
then said that the key "was used for another line". Nothing had been sent, and nothing was paid twice.

## Cause

The file of hashes allowed for zeros in place of a write that was not synced, but a disk may leave any garbage there. And each run wrote the
known hashes again, so a cut could spoil those too.

## Fix

A second file marks, by its length, from which hash on a write is under way. A run that finds that mark drops those hashes, since their lines were not sent. A sound hash is not written again, unless it lies beyond zeros
that a power cut under an earlier release has left. A second cut there still ends in a refusal.

A first fix had that file count the sound hashes. An independent review showed that hashes which an earlier release added then looked like garbage, so that their lines were paid again if they moved.
**Still open:** so they do if the earlier release adds them right after a run that died in its write, since it knows nothing of the mark.

## Test

`garbage_that_a_power_cut_leaves_…` and `lines_that_an_earlier_release_has_sent_…` in `cli/tests/cluster/payments.rs`, and `checks/promises/run 4712 --only power-submit-key`.

## Cost

One more file for each key, and two more syncs for each group of lines. Its time was not measured.
