# Another's packs were taken for one's own

## How it showed

An independent review reasoned three cases, and tests then showed each. With a peer's packs copied over its own, a validator served the
peer's chunks and gave the cue. It claimed the archive of its namesake in another cluster, if that had lost its object `owner`. And when
`owner` was damaged, deleted or replaced while it ran, it did not look for more damage.

## Cause

A pack's name and checksums depend only on its slots. Its chunks were verified only if `owner` was gone, and only against their own headers.

## Fix

Whenever a pack is fetched, its chunks are verified, and a few of its headers are held against the blocks. What fails is lost like any damaged frame.
A start reads the newest pack of each section before the cue. Harm to `owner` begins a search, and the validator then writes it again unless it is another's.

## Test

The three tests of `store/tests/store/foreign.rs`.

## Cost

Each fetched pack is hashed once, which was not measured. After `owner` was harmed, the cue waits for a search.
