# Validators that shared a prefix all claimed it

## How it showed

An independent review gave four validators one prefix, in a bucket that answers in 60 ms. The object `owner` should have
turned three of them away. Instead several wrote the same pack, each with its own chunks, and deleted the segment that it came from.

## Cause

A claim looked for `owner` and then put it, and did so at the first thinning. Validators with the same budget get there together.

## Fix

`owner` is put only if it is absent, with `If-None-Match`, and is then read back. A bucket is claimed at the start, so the
losers say "it belongs to validator …" while the operator is still looking.

## Test

`of_two_validators_that_find_a_prefix_empty_only_one_gets_it`, against a small server that holds each put until both have looked.

## Cost

A server that refuses conditional puts needs the option `conditional_put = "disabled"`. There, and in a folder that two
validators share through a link, two claims in the same moment can still both pass. The loser finds out at its next look at the archive.
