# Junk behind the log's index withholds the cue

## How it showed

A tester found it, on real processes, by appending 5,000 random bytes to `log/index` of a stopped validator in an idle cluster. After its start it gave no cue until the log had grown.

## Cause

A row is written only after its frame is synced, so a start takes rows beyond the last frame for proof that slots were lost. It counts them by the size of the file, at 133 bytes each,
whether or not their checksums hold. It then waits to download slots that were never ordered.

## Fix

**Still open.** It errs on the safe side: nothing is lost, and every chunk is served. Submit until the log has grown past the junk.

## Test

`junk_behind_the_index_of_an_idle_log_does_not_withhold_the_cue`, in the store's `cue.rs`, is expected to fail. It also checks that the cue comes once the log has grown.
