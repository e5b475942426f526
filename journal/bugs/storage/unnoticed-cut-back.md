# A log that a repair cut back was not retrieved again

## How it showed

Of the first 300 histories in which the simulator damaged a running validator, two never converged. In both a validator
that only votes waited for ever to be restored.
The simulator found it.

## Cause

After a failed write, the next write opens the whole log anew, and may find its end lost. Retrieval learnt of that only from the
outcome of an append. If a repair or a thinning found it, and no new slot was to be downloaded, retrieval went on believing in
slots that were gone.

## Fix

Every poll compares the retrieved prefix with the length of the log, and starts afresh from there if it is shorter (rule R3).
`status` counts the lesser of the two meanwhile.

## Test

`a_log_that_is_cut_back_by_another_write_than_an_append_is_retrieved_again`, in `node/tests/reading/storage.rs`
