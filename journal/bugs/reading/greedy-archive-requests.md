# Four liars stopped a validator from serving downloads

## How it showed

In an independent review, four requests read 6,291 MB of a validator's archive, and an honest peer waited 13 s for an answer
that otherwise took half a millisecond. The liars could repeat that without end, at every validator that thins its log.

## Cause

A request was bounded only by the size of its answer. It could name 1,024 empty batches, each in another pack, and a pack is
fetched whole. There were four threads for all requests.

## Fix

Each request may have about 16 packs or folders fetched, and the rest of its slots are answered as missing (rule R9). A request
that needs the archive goes to four threads of its own. There each peer has one request at a time, so liars get their turns and
no more, and requests for what is on the disk do not wait for them at all.

## Test

`node/tests/reading/greedy_requests.rs` has five liars, and an archive that answers nothing until an honest peer has been served.

## Cost

A laggard whose request spans more packs than that asks others for the rest. A validator has four more threads.
