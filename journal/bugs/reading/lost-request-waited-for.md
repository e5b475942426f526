# A lost request was waited for as long as the outage had lasted

## How it showed

In a random history of seven validators, one was cut off again and again for four minutes, by faults that lose messages and break no
connection. It then stayed at one slot for the three minutes that the simulator allows.
The simulator found it.

## Cause

A search doubles its timeouts whenever a peer was late, so that the slowest answer counts in the end (N5). In the trace they had
reached 115 s and doubled once more. The last requests were lost as well, and a peer is not asked again while its request is open.

## Fix

The timeouts still grow, but an open request whose answer has not begun is sent again after every 20 s of silence (R4). It keeps its id,
so either answer counts. An answer that loses a later part was [mended later](../agreement/backfill-that-stops.md).

## Test

`a_reader_whose_requests_were_lost_for_long_goes_on_soon_after` in `node/tests/reading/slow_sources.rs`.

## Cost

A peer that takes over 20 s to begin an answer may read it from its disk more than once.
