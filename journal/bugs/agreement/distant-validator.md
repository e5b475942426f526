# A validator 1.1 s away fell behind without end

## How it showed

With no fault and no cap, a validator that was 1.1 s of round trip away from three others had 13,082 of 18,927 slots a minute
after the load, and 881 of its 3,037 transactions had no receipt.
An independent review found it.

## Cause

A source had one second to begin an answer, whatever the distance. So every search, for a gap or a batch, first timed out at each
peer, and gaps came faster than they were filled. The simulator showed a second cause. A source's last free request could take only one
batch, so a validator that had used up its requests got one batch for each from then on: about 43 a second.

## Fix

A source has twice the time that f + 1 peers have been taking to begin, if that is over a second (R4). Liars alone cannot lengthen
that. A source is given new batches only once it has two requests free.

## Test

The first two stories of `laggards.rs`. The validator was 46 s behind after 100 s, and 19 s with only the second cause mended. It may now be 8 s behind.
