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

## What is left

An independent test added the same junk and deleted `safety/journal`, as the runbook says for a backup. An old copy of `blocks/` does the same. Nothing then bounds the slots that may have been ordered,
so each 133 bytes count as a lost slot, as before. That loss is saved, so another restart does not help. `fsck` calls those slots and the sound `log/tree` damaged.

It errs on the safe side, and the cue comes once the log has grown past the junk. The fix was not widened, since a real row that is mistaken for junk could give a false cue.
[That has since been mended](../recovery/junk-beside-a-lost-journal.md).

With junk alone, `fsck` also names `log/tree` until the next start. At a validator that only votes, junk counts as lost slots as far as the newest block, so it downloads those.
