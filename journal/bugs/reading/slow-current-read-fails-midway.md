# A slow current read failed midway when the quorum went

## How it showed

An independent test killed two of four validators during a slow gRPC read at a gateway. It failed after 6 of 80 payments, though its barrier was proven.

## Cause

A gateway closes its requests while an application is slow. Each new request asked for a new barrier, and so needed a quorum, and cost the log a slot.

## Fix

A read has one barrier. Once that is proven, further requests ask for the slots up to it, and a source that ends sooner has failed.

## Test

`a_current_read_that_has_its_barrier_needs_no_quorum_after_a_pause` in `cli/tests/cluster/readers/slow_reads.rs`.
