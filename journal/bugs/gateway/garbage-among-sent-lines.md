# After a power cut, `submit --key --lines` could refuse its own lines for good

## How it showed

The check of the promises, with seed 4712, cut the power as the hashes of new lines were being synced. Every later run of the same command
then said that the key "was used for another line". Nothing had been sent, and nothing was paid twice.

## Cause

The file of hashes allowed for zeros in place of a write that was not synced, but a disk may leave any garbage there. And each run wrote the
known hashes again, so a cut could spoil those too.

## Fix

A second file marks the lines whose hashes are being written. A run that finds that mark makes those lines unknown again, since they were not sent. A known hash is never written again.

Independent reviews broke two earlier fixes. Hashes that an older release added past the mark looked like garbage, so their lines were paid again if they moved. Nothing can tell the two apart.
So the key's file now begins with a word that all older releases refuse, and the mark of 9fda282 is ignored. That mark also covered only the end of the file, and not zeros that an older release had left in its middle.

## Test

`garbage_that_a_power_cut_leaves_…` and those after it in `cli/tests/cluster/payments.rs`, the two in `sent_lines.rs`, and `checks/promises/run 4712 --only power-submit-key`.

## Cost

One more file for each key, and five more syncs for each group of new lines. Its time was not measured. An older `submit` calls a key damaged once this one has used it with `--lines`. One that is running
already [is stopped too](older-submit-still-running.md). **Still open:** garbage from a power cut under an older release gets that line refused, since nothing tells it from the hash of a line that was paid.
