# A forged pack of spilled chunks passed the scrub

## How it showed

An independent review put the chunk of another batch into a spilled pack, ahead of true ones. The validator could not serve that slot, yet `fsck` found
nothing lost. A stand-in with the right header and false chunks made up for a lost chunk. Either gives the cue too early.

## Cause

The scrub asked only which slots a pack has frames for, and a fetch looks at its last four headers. The chunks of a stand-in were never checked, nor the path of any row.

## Fix

The scrub, and the check after a failed read, count a frame only with the header that its block names. A stand-in counts only with true chunks of k holders.
Spilled chunks and stand-ins also need the paths of their rows, without which they cannot help to mend a batch.

## Test

`a_spilled_chunk_of_another_batch_among_true_ones_is_a_loss`, `a_spilled_chunk_whose_row_path_was_taken_away_is_a_loss` and `a_stand_in_counts_only_with_k_true_chunks` in the store's `stand_ins.rs` failed before.

## Cost

The scrub of spilled chunks reads their blocks too, and a fetched stand-in is hashed. Each fetched chunk is fingerprinted, as for its vote. None of that was measured.
