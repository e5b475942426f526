# One answer of a liar took 2 GB

## How it showed

An independent review answered a request for blocks, at n = 128, with 13 MB of holdings. Decoding them took 2,151 MB.

## Cause

Answers and messages were bounded by their bytes, and not by what those decode to. One byte is a missing holding, which takes
128. Going through every message found more of the kind: a block's fences and a compact cut, in control messages too, and a
request's slots, all at eight times their bytes. The download buffer also left out the paths of chunks that were not yet
judged, and kept the second path of a chunk, of any length, where it did not check it.

## Fix

Such lists have a greatest length in their type (`codec::at_most`), and decoding stops there, whatever was asked.
Before an answer is decoded at all, its kind and the length of its list must fit the question. Otherwise it is malformed.
`codec::most_memory` states the bound for anything that a peer sends: eight times its bytes, and 2 MB. The buffer
charges each slot for all the paths that it may hold (rule R2), and drops a second path that it does not check.

## Test

`node/tests/decoding_memory.rs` decodes 13 MB of each list, and the fuzz target `messages` fails beyond the bound.
`protocol/src/retrieval/tests.rs` and `tests/holdings.rs` have the paths, and `retrieval/tests/requests.rs` the kinds and counts.

## Cost

A slot is charged about 39 KB beyond its bytes at n = 128, and 427 KB at n = 1,000, where it was 16 KB. So the buffer holds fewer
small batches. Up to n = 64 that is at most 17 KB.
