# Unclean batches beside a lost pack: no cue for ever, or a false one

## How it showed

An independent review deleted a pack of spilled chunks whose range took in an unclean slot with its chunk still on the disk.
The search never ended, and maintenance could spin. It then replaced a disk, kept the archive, waited for the cue, and deleted
the old packs. The chunk of an unclean batch was gone, and the validator owed nothing until its next start.

## Cause

One test put a slot on the list of losses and another took it off, and they disagreed. So each pass found the same loss anew.

A pack that had outlived its disk counted as the restored chunk, but was not in the new disk's catalogue, so nobody missed it.

## Fix

Both use `Store::is_covered`. A pack on which that relies is put into the catalogue.

## Test

`store/tests/store/stand_ins.rs`. `cue.rs` now also takes a log with mended and invalid batches through every harm,
and cuts the power at every write of a restoration.
