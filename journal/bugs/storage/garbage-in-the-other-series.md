# Garbage in a reopening still cut the blocks, the log and the chunks

## How it showed
A tester found it, on real processes. For 2 s all larger reads in one validator's data folder returned garbage, and its writes failed at first. Then its power was cut.
In 5 of 6 cuts the start gave up a sound journal, and up to 7 accepted transactions of a run never reached the log. No stored byte had been harmed.

## Cause
[The earlier fix](garbage-during-a-reopening.md) covered only `own/`. The other series still cut their last segments off at the garbage, durably.
A start that has lost both the newest block and the end of the log gives up its journal.

## Fix
A reopening believes its memory rather than a read.

- A series remembers how much of its last segment is synced. If that seems damaged and has not shrunk, only what lies beyond is cut off. The next write begins a new segment,
  since a start would not find it behind real damage. A manifest that seems lost is written anew from memory.
- The log keeps its length and the edge of its tree, the chunk store keeps its index, and the blocks' manifest keeps every block that was held since the start.
- The damage is named, and begins a search. What is really gone is found by that, and repaired as if no write had failed. So real damage halts nobody.

A start has no memory, and still takes garbage for damage. Any other read of garbage still has its block, slot or chunk fetched again.

## Test
In the store's `garbage.rs`: `garbage_that_is_read_during_a_reopening_costs_no_block_slot_or_chunk`, which cuts the power after each attempt, `nor_does_a_start_miss_blocks_that_were_read_as_garbage_just_after_it`,
and `real_damage_that_a_reopening_meets_is_listed_and_hides_nothing_that_is_written_later`.

## Cost
A last segment that is truly damaged stays on the disk, as when the scrub closes it, so `fsck` names it. What it has cost is known only after the search. No format changes.

## Afterwards
This fix [brought a bug of its own, and left empty segments piling up](old-manifest-in-a-reopening.md). Both are fixed.
