# Junk behind the log's index withheld the cue

## How it showed

A tester found it, on real processes, by appending 5,000 random bytes to `log/index` of a stopped validator in an idle cluster. After its start it gave no cue until the log had grown.

## Cause

A row is written only after its frame is synced, so a start takes rows beyond the last frame for proof that slots were lost. It counted them by the size of the file, at 133 bytes each,
whether or not their checksums held. It then waited to download slots that were never ordered.

## Fix

A row whose checksum holds is proof as before. So is a damaged one, if its slot may have been ordered. Only bytes that fail their checksums, and lie beyond the slots of the newest block, are junk.
A start cuts them off, names the file and searches the stores. If the journal is lost, or the newest block that it names, nothing counts as junk.

To pass over every damaged row would have been simpler, but such a row can be the last sign of a lost slot.

## Cost

No format changes. `fsck`, also with `--rebuild`, names `log/index` until a start has cut the junk off. A lost end that an earlier release has listed for junk stays listed until the log has grown.

A damaged row is mistaken for junk only if the journal, the blocks, the list of losses, the log's segment and its tree are all old copies. That is a backup, whose index would not have shown the loss either.

## Test

`junk_behind_the_index_of_an_idle_log_does_not_withhold_the_cue`, in the store's `cue.rs`. The two tests after it show that damaged rows still count.
