# Gaps in a kept archive stopped or slowed a new disk

## How it showed
An independent test of the storage found both. A validator that only votes got a new disk, and its bucket lacked 0.2 of 74 MB. It fetched 80 MB from its peers, and stored them a second time.
And a mirror whose bucket had been repaired shortly before it lost its disk gained about four slots a second.

## Cause
The log adopts archived slots in order, and leaves each gap to the download. A validator that only votes downloads nothing, so adoption stopped at the first gap, and all later shares were fetched.
Repairs are archived out of order and leave many small gaps, each of which cost a thinning and a wait for retrieval's next inspection.

## Fix
The log downloads a gap even if the validator only votes, provided that at least as many archived slots follow it. Counting thinned packs as shares without adopting them would be simpler, but nothing would then notice their loss.

After four gaps, runs of under 256 slots and 4 MB between two gaps are downloaded with them. So a few lost packs still cost only themselves, and an archive full of holes costs no more than an empty one.

## Test
The last two tests of the store's `adoption.rs`.
