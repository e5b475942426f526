# A validator that was often cut off got nothing into the log

## How it showed

A validator was connected for one second in every ten. What it had accepted reached the log only when the cuts ended, after 193 s.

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

On real links the connections do not come back in every such second. In one run the validator heard a quorum in three of the first fifteen
spells, so its receipts can still take minutes (p99 145 s in that run).
That is open. One cause is that a dial waits for the kernel to repeat its SYN, once a second at best, which can leave too little of the spell for a handshake.
`a_peer_whose_link_is_up_for_a_second_at_a_time_is_reached_whenever_it_is_up` in `net` shows this with a model of the kernel, and is expected to fail.

The transactions themselves can be late too. In one of three later runs of the first case, on a very busy machine, the p99 until they could be read was 181 s.
