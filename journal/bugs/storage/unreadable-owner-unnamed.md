# The status named a sound pack when the archive's owner could not be read

## How it showed

An independent review made `archive/owner` fail to open. The status said "the archive cannot store log/000000/000/…", and never named the file
that the operator had to mend. Nothing was lost.

## Cause

The object `owner` is read before other calls to the archive, and its error was passed on as theirs.

## Fix

The reads that find out whose archive it is name their object in an error.

## Test

`the_alarm_names_an_owner_that_cannot_be_read_and_not_only_a_sound_pack`, in `store/tests/store/owner.rs`.
