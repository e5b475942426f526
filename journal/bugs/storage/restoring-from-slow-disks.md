# Restoring crawled when the peers' disks were slow

## How it showed

In an independent review's storm of power cuts, on disks that are served from user space and a saturated machine, a wiped validator retrieved
about 100 slots a second, and missed its 60 s. In a repeat with 5,000 blocks, 77a5a8b and 710e52e each once got at most one slot in 40 s.

## Cause

Three faults, all as old as 77a5a8b. The first run left no trace that tells which of them it met.

- An answer of blocks is over a thousand reads, all done before its first byte. If that took over a second, the asker gave up on every peer, and again at
  twice the time, and so on. After each answer it forgot how long that had taken. The peers did all that work in vain, and became suspects for downloads too.
- A source searched the whole index of the blocks for each old block: 14 reads a block, among 4,000.
- A validator that recalled a thinned slot for a reader first computed a path and a root of its tree, only to learn whether the batch was invalid.

## Fix

The time that an answer of blocks needed holds for the next, while the peers take turns (R7). The search for a block sets out from the one before.
The index says whether a slot is invalid.

An independent review found that all the patience was kept, even what an outage had built up. After nine doublings a silent liar got 514 s in every round, for as long
as honest answers took over a second. Now only what the last answer needed is kept (`a_slow_answer_keeps_no_more_patience_than_it_needed`).

## Test

`peers_that_are_all_slow_to_read_their_blocks_…`: with 3 s for each answer, 71 answers in 163 s became 20 in 57 s, where 14 are needed.
`going_through_the_slots_in_order_…` and `looking_up_a_thinned_slot_…` count the reads.
On those disks, three wipes with 5,000 slots and a reader at the thinning peer, the builds side by side: 77a5a8b took 41 s, 44 s and over 60 s,
710e52e over 60 s each time, and this build 26, 27 and 39 s. So earlier fixes had made it worse, though which of them is not known.

## Cost

While all peers are slow, a liar gets its turn at the longer time in every round.
