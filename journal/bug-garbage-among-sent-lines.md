# After a power cut, `submit --key --lines` could refuse its own lines for good

## How it showed

The check of the promises, with seed 4712, cut the power as the hashes of new lines were being synced. Every later run of the same command
then said that the key "was used for another line". Nothing had been sent, and nothing was paid twice.

## Cause

The file of hashes allowed for zeros in place of a write that was not synced, but a disk may leave any garbage there. And each run wrote the
known hashes again, so a cut could spoil those too.

## Fix

A second file says by its length how many hashes count, and grows only once they are synced. A hash that counts is not written again.
If that file is missing, as in a folder of an earlier release, all hashes count.
**Still open:** hashes that an earlier release adds once that file exists look like garbage, so their lines can be paid again if they move. A fix left to try is to
mark durably that a write is under way, and to doubt hashes only then.

## Test

`garbage_that_a_power_cut_leaves_…` and `lines_that_an_earlier_release_has_sent_…` in `cli/tests/cluster/payments.rs`, and `checks/promises/run 4712 --only power-submit-key`.

## Cost

One more file for each key, and a second sync for each group of lines. Its time was not measured.
