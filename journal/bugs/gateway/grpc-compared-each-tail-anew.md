# A gRPC read with a short deadline never got through its tail

## How it showed

It was a known issue with an expected failure. A `Read` with a `tail` got no page at any try if its deadline was shorter than reading that tail takes.

## Cause

A comparison that had begun was kept in its cursor, and only HTTP keeps cursors.

## Fix

Comparisons are kept in a cache of their own, which both interfaces use.

## What it cost

Up to 32 MiB of memory.

## Test

`grpc_calls_that_each_get_through_a_part_of_a_tail_finish_comparing_it`, which is now a plain test.
