# A validator kept a fork by retired keys after it had the true handovers

## How it showed

An independent test of the nodes kept a validator down through two changes of keys, and let a thief with the retired keys reach it first. Later it followed the true handovers, voted and was ready. Its current reads had 25 forged entries.

## Cause

The block store took any block, whether or not it fitted those that it held.

## Fix

Before it writes a block, the store compares it with its held parent, its held child, and a held block of the same number. At a contradiction it notes that in `fork/block`, and refuses all commits and every later opening.
The node halts, and its operator replaces the folder. Dropping only the false blocks would not do, since the whole log, the chunks and the archive were derived from them.

## Test

`a_block_of_another_history_stops_the_store_for_good` in `store/tests/store/forks.rs`.
