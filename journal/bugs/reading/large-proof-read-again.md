# One large bad batch made every later one dear

## How it showed

In an independent review, appending 500 tiny invalid batches read 8,002 MB and took 1.7 s, against 2 MB and 11 ms, if the same
owner had first sent one large one. With real processes, reading lagged by 10 s at 41 invalid batches a second.

## Cause

For every unclean batch, the store read and checked the proof that it had kept against the owner, to see whether it needed a new
one. That happened inside the one append, and the liar chose the proof's size.

## Fix

A kept proof is checked once after each start. If somebody later asks for it and finds it lost, the next one takes its place.

## Test

`kept_evidence_is_read_once_after_a_start_and_not_for_every_later_lie`, in `store/tests/store/safety.rs`
