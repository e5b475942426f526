# Forged buckets could mislead the reader of an old mended batch

## How it showed

A liar's mended batch that was thinned before [archives had tags](forged-packs.md) had only its pack to vouch for the root of its recoding. In the simulator, with k of seven
archives forged, honest validators took a batch of zeros for it, and got another leaf than they had signed.
An independent review found it.

## Cause

The reader believed a root that k validators gave, and each of those believed its bucket. Refusing such recodings is no way out: after a release they are all that is left of the batch.

## Fix

The leaf is on every validator's own disk. So a recoding now travels with the leaf's hash, k must agree on both, and the rebuilt batch must give that leaf (R6). If it does not, the reader passes over that root and asks on.
That makes an untagged recoding safe to serve. It might still be a loss that nobody sees, so it is also listed for repair when it is met, and comes back with a tag (S10).
Validators that upgrade together repair from each other's untagged chunks.

## What stays open

Bytes that belong to no transaction are under no leaf (P1). A forger of k buckets can change those before the repair, which then keeps them. That changes no transaction, and such a forger can destroy the batch in any case.
[Nothing can tell the true ones](../../../docs/guarantees.md#what-no-protocol-can-do). These ways were thought through, and none was built:

| way | why not |
| --- | --- |
| peers' blocks | They have only the header. No bytes code to its root, and a liar's leaf of garbage cannot be guessed. |
| the header's fingerprints | They are linear, and the forger knows their challenge. |
| more than k recodings | Only k honest validators need have one, so the liars could keep the batch from being read. |
| a plain form, with the transactions packed and zeros after them | It follows from the leaf, but is not what the chunks give (F6), so it would differ with no forger at all. Its recoding has another root, too. Validators that had repaired and those that had not could then both be fewer than k, and the batch be lost. |

It is a limit and no bug: k is more than f, no read or receipt gives those bytes as content, and since releases have ended (H11) no new batch can be affected.

## Test

`a_forged_recoding_misleads_nobody_however_many_give_it` and `k_forged_archives_mislead_no_new_disk_and_are_repaired` fail without the check of the leaf.
`a_forged_recoding_in_the_place_of_one_that_never_had_a_tag_is_repaired_once_and_for_all` fails without the repair. `untagged_archives.rs` also upgrades a whole cluster at once.
`forged_recodings_that_give_the_true_leaf_change_no_transaction` shows that what stays open reaches no transaction.

## Cost

The wire has version 5, and a recoding takes 32 bytes more. After the upgrade each such batch is downloaded once, and the cue waits for that and for a search. A cluster that has had no liar has none.
Four real validators on folders of 77a5a8b, with 10,458 slots and a liar's batches among the thinned ones, served the same entries at once, and repaired those within the first minute.
