# A validator that was often cut off got nothing into the log

## How it showed

A validator was connected for one second in every ten. What it had accepted reached the log only when the cuts ended, after 193 s.
An independent review found it.

## Cause

An offer was repeated for a new connection only once for each batch and peer, so that no peer could hold up the others by
reconnecting. The control connection used that up before the one for chunks was open. After that only a timer repeated it, mostly during a cut.

## Fix

Every further connection brings the offers again too (A10). Those repeats wait behind all offers that a quorum needs, and hold up no new batch.
Each peer gets them once in 2 s, or four times at once.

Its receipts were still late, because its questions for slots and acks were repeated by timers alone. Each new connection now gets them too.

## Test

`a_validator_that_is_connected_only_now_and_then_offers_its_batch_each_time` and `…_gives_receipts`, among the simulator's stories.

## Cost

A liar that withholds its vote can be sent its chunk of each uncertified batch once in 2 s, out of the uplink's spare time.

On real links the connections also [came back in too few of those seconds](../network/dialing-a-flapping-link.md).
