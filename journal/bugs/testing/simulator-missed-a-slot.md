# The simulator's audit missed a slot

## How it showed

Seed 7071800, alone among 100,000, "waited in vain for all that was accepted to be read". A release build ended there without naming the seed.
The simulator found it.

## Cause

The validators were right. The only one that downloaded had stored some slots and was killed before it announced them. At a start the
simulator reads such slots back for the audit, but it stopped at the first that was damaged, and never came back. It also took the
number of slots that the audit had seen for the first that it had not, which is wrong once there is a hole.

## Fix

At each start, every stored slot that the audit has not seen is read, or recalled if it is damaged. Nothing is excused. Each seed is
played on a thread that bears its name, which a panic prints.

## Test

The seed passed with this change alone. `slots_that_the_only_reader_stored_and_never_announced_are_audited_behind_a_damaged_one` tells the same story.
