# A download that could not be written stopped in silence

## How it showed
A tester suspected it, and it showed on real processes. With every sync under `log/` failing, a validator voted on and retrieved nothing more. Its lag grew and it logged one warning,
but `status` had no note and `tidelog_alarm` stayed at 0. Its cue was right, since it keeps its chunks until the log has them or they are released.
The same fault under `blocks/` halts the validator, and `status` names the file.

## Cause
Only ordering's writes reached the status. Retrieval repeated its append, and told the log alone.

## Fix
`status` says `its download waits for the disk`, with the file and the cause, until the whole log has grown. A repair or a backfill that cannot be written already shows as what is still to be fetched.

## Test
`status_names_the_file_while_the_whole_log_cannot_be_written`, in the node's `port/write_errors.rs`.

## Cost
None.
