# A gateway that was upgraded on a full disk exited

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** A gateway of 0.4.0 had a full disk, and answered 503. Started with this release, it exited with "No space left on device", and so served no reads either.

**Cause.** Opening a folder rewrites an outdated label, and any error of the first opening ended the process.

**Fix.** A start that lacks room begins halted, and opens its folder again every second, as it does after any later failure of the disk.

**Cost.** None.

**Test.** `a_start_that_has_no_room_to_write_its_label_is_halted_until_it_has`.
