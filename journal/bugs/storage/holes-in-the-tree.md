# The cue came while the tree still had holes

## How it showed

A tester found it on real processes, by damaging `log/index` and `log/tree` together. The validator repaired its slots and gave the cue, and `fsck` then called `log/tree` damaged. No answer was wrong, since a missing node is computed when it is read.

## Cause

Only a read wrote a lost node again, and that needs the rows below it. The search could end before peers had repaired those. It also goes from new to old, so it passed a node before older rows came back from the archive.

## Fix

When a row comes back, from peers or from the archive, the nodes over it are written again as far up as they can be computed.

## Test

Both tests of the store's `lost_tree.rs` failed before.

## Cost

A repaired slot reads one node for each level of the tree. That was not measured.
