# One check for each section, and one list of gaps

## The problem

A mirror's bucket is to give reads and statements with every validator off. Independent tests, run by a model, found six ways in which it
kept a hole for good beside a clean status: damage, a liar's batch, a lost shard, a shard that left, a silent mirror and a higher `agree`.
Each section had a survey of its own, which compared names. What they missed went to three lists in memory, and `fsck` had rules of its own.

## The choice

Each section says what it owes, and one check reads that as its reader would, with the signatures (`store/src/owed.rs`). The scrub,
`fsck` and the one survey differ only in which numbers they give it. It writes to the list of losses, which now has the gaps of a bucket too.
The repairs and `status` read that list.

| question | options | why |
| --- | --- | --- |
| Where do gaps live? | in memory, found again by the survey after a start; a file of their own; **the list of losses** | The survey takes 10 s for each 10,000 slots, so a restart would have hidden an old gap for days. The list is already saved, mended and checked for old copies. |
| When does the catalogue forget a bad pack? | at once, so that it is put again; **once nothing that it held is lacking** | Forgetting the newest pack lowered the section's end, and with it what was owed. `fsck` then passed. |
| Is a gap a loss? | yes; **no** | A loss begins a search of the disk and withholds a cue. A mirror that was down for a minute has lost nothing. |
| Are the last seconds a gap? | yes; **once a put has failed, or after 15 to 30 s** | Every healthy mirror would always warn, and fail `fsck`. |
| Is a verdict without its chunks a lost slot? | yes; **a gap, for which peers are asked now and then** | The chunks may be gone for good. Lost slots are repaired oldest first, and are served to nobody meanwhile. |
| Do acks and attestations share a list? | yes; **no** | Attestations can stay away for days. The blocks without acks, which stop every read, would have waited behind them. |
| Does a check verify signatures? | **yes**; only checksums | A pack of another log has good checksums, and a higher `agree` changes no byte. The cost is f + 1 signatures for each block, at the scrub's 2 MB a second. It was not measured. |

## What stayed apart

A shard does not know which slots it should have, so its list has only what its own disk can give. The rest is its coordinator's
audit, and shows as `unheld_slots`. Its listing also stayed, since it goes by the catalogue alone.

## Wrong guesses

- A gap that could not be filled was first tried again only at growing intervals. A repair of that slot then waited just as long for its
  copy, since the number of gaps had not changed. A repair now makes the next round due.
- The probe of a full bucket was to be made as large as the put that had failed. The gap says the same for as long as it is true, and costs no upload.
