# A voter took seconds to find that its downlink had fallen

## How it showed

In traces of `drop-128`, the downlinks that fell to 10 Mbps overflowed for two seconds. Their lanes still stated 9 MB a second up to a second after the fall, so gateways that left a thin home chose them.

## Cause

An estimate fell at once only with both delay and heavy loss on half of all paths (B3). But only the busy lanes send chunks, which were 40 of 127.
With a queue of 30 to 50 ms the estimate so fell by 8 to 18% in each 50 ms, and needed up to 2 s from 200 Mbps to 10.

## Fix

A downlink has also collapsed if it has a queue, delivers under a third of its estimate, and delivers under 70% of what it did before the queue. A longer route or a busy processor delays bytes, but does not make them fewer.

In `drop-128` on 131 machines, the median fallen downlink dropped 14 and 18 Mbps in the first two seconds before the fix, and 9 and 0.4 after it. That is one run each.

## What it cost

If the load falls by a third just as a false queue appears, the estimate falls at once where it fell within seconds. It returns if that queue passes within half a second.

## Test

`a_voter_knows_within_half_a_second_that_its_downlink_has_fallen_below_its_chunks`, in `net/tests/pacing/capacity.rs`. The estimate was 75 Mbps at that time before the fix, and is under 15.
