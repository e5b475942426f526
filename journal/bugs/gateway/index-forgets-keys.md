# A damaged index made paid keys unknown, or stopped the start

## How it showed

An independent review flipped one bit in `index/` of an outbox with a few million keys. Then 11 of 20 saved keys got 404, and were paid again.
With one file of the index emptied, the gateway did not start at all.

## Cause

fjall stores a checksum of its list of tables, and never compares it. A table dropped out of the list, while another still said that all
segments were indexed. The emptied file gave `EINVAL`, which was taken for a passing error of the disk, so the index was kept.

## Fix

Before the index is opened, each list is compared with its checksum. Any error but a shortage of disk, memory or descriptors deletes the
index, at whatever point of a start, and that same start makes it anew. Records that are older than their index, their manifest or
the pending payments are refused, where the index used to be deleted together with that proof.

## Test

`crates/gateway/tests/outbox/index.rs`, and the tests of older records and manifests in `damage.rs` beside it.

## Cost

The check knows where fjall keeps that checksum. If a release moves it, the test that a sound index is kept fails.
