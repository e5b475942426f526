# A bad sector in the journal went unread until the next start

## How it showed

A tester found it, on real processes. Two of four validators in turn got one bad sector in the log and one in the journal. Each
repaired its log, searched, and gave the cue. After a power cut both were `recovering`, and so the log had halted for good.

## Cause

The scrub read what the validator serves, and none of what only a start reads. Both copies of a record lie side by side, so one sector
takes both. Three more faults of the kind were found by reading:

- A start cuts the last segment of a series off at a bad sector. Repairs and new own batches were appended behind that sector, so they went too.
- The reopening after a failed write gave up a damaged journal, although the process had its true state.
- Under an old copy of `own/manifest`, the next segment was written over one that held unordered batches.

## Fix

Once a minute, and as the last step of each search, the store holds these files against its memory
([`start_files.rs`](../../../crates/store/src/start_files.rs)). It writes the journal, a note or an unordered own batch anew, and closes a last segment that a start would cut off.
Each such find begins a search, and the cue is withheld until all of them are sound. These writes are a compaction, a replaced note, an append and a roll,
so a power cut can leave no state that it could not leave before.

A reopening takes the records from memory. That leaves out the commit that failed, on which nothing was promised.

The two copies of a record stay side by side. Parting them would change the format, and would not help a file that is deleted or put back.
So damage that strikes in the last minute before a stop, or after it, still makes that validator recover.

## Test

`store/tests/store/start_files.rs` does five kinds of harm to each file, and cuts the power at every write of the mending.

## Cost

Each minute it reads the journal, the unordered own batches and four segments of up to 16 MB. Votes wait only while a damaged file is read again and mended.
A closed segment keeps its damage, so `fsck` names it until it is deleted.
