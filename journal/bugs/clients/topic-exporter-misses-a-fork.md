# An exporter of one topic could miss a fork

## How it showed

It was left open by [the fix for forks](exporter-follows-a-fork.md), and is now shown with scripted validators: two logs that differ in slot 0, and have the same batch in the last slot that was read, passed for one.

## Cause

A page that rests on a checkpoint names no block. So its landmark was the last slot's header, which covers no other lane.

## Fix

The page's own path gives the root of the log's tree up to its last slot, from the left siblings alone. That root depends on neither the page's start nor the checkpoint's size. The landmark keeps it, and a check reads that one slot by topic and compares.

Fetching the block's hash after each page would have needed no new field. But it costs a round trip for each write, and misses a fork between the two calls.

Each check costs one more round trip, and needs a checkpoint. If a charter makes reads rest on attestations, checkpoints may cease, so only the header is compared until the next page brings a block's hash.

## Test

`a_reader_of_one_topic_notices_a_fork_that_has_the_same_batch_in_its_last_slot` in `client/tests/answers/forks.rs`.
