# A stranger could delay a gateway's payments, or fill its memory

## How it showed

6,000 idle sockets delayed payments by up to 11 s, and 70 stalled uploads by 14 s. One connection without the token held 1 GB in unfinished
health checks. Eight requests of empty payments held 1 GB, and 100 pages that nobody took 1.2 GB.
An independent review found it.

## Cause

The gateway had a listener of its own, with one pool of connections for all. It reserved room for what an upload announced, decoded a
request before counting its payments, and gave up a read's or a stream's place before the answer was written.

## Fix

The validator's listener is now `crates/listener`, and both ports use it. It evicts a stranger without looking at all others, since that
is done under the lock that every request needs. Bodies are charged as they arrive, and small ones not at all. Both ports count the
items of a list before they decode it, and the fuzz target `requests` holds the gateway to 32 times its input.

## Test

`crates/cli/tests/cluster/gateway/strangers.rs`.

## Cost

A request may have at most 50,000 payments. An application that takes nothing of an answer for 30 s loses its connection. Large HTTP
bodies beyond 32 MB in all get 429, where they used to wait. The gateway needs 832 open files to start.
