# A validator went on serving downloads while its firm's payments waited

## How it showed

`scenarios/tails/thin-uplinks-10.toml`, written by a model as an independent test, has a firm whose payments need 12.4 of the 15 Mbps that it shares with its validator. That firm stayed 2 to 9 s behind.
In a trace, the validator served 3 to 5 Mbps of downloads for 14 s, although it saw a queue of 50 to 80 ms throughout.

## Cause

A queue that only stands may be a longer route, so it lowered the estimate to no less than 60% of what the link had delivered (B3). Downloads got all of that.

## Fix

A longer route or a busy processor mostly delays both directions. So downloads get only their least share of 2% once a queue of over 30 ms has stood for half a second on the uplink alone (B4).
The estimate then follows what little is delivered, which also slows the validator's own downloads and their acknowledgements.

Having a gateway tell its validator of a backlog was the other option. It needs a new message, and a validator cannot know which clients share its link.

A copy of the scenario with fewer, larger payments ran on a saturated machine, with the links of the model. The validator served under 0.5 Mbps on average from the second second on, in three runs of three.
One run kept all bounds, with a p99 of 1,759 ms for that firm against 6,815 before. In the other two, which also had the limit of f seats, even the firms on fast links missed theirs, and that firm had 4,255 and 4,735.
Its gateway then gave its own validator batches for 8 to 13 s, whose chunks took 2 to 8 Mbps. **That is still open.**

## What it cost

A route that becomes over 30 ms longer in one direction alone stops that validator's serving until the excess is forgotten, at 3 ms a second. Readers ask others meanwhile, and no validator yields while f others say that they are full, so those have enough chunks.
Any other program that keeps the uplink's queue full now gets the link too. Liars cannot bring that about (B2).

## Test

`uploads_yield_to_a_program_that_keeps_the_queue_full_and_return_after_it`, in `net/tests/pacing/sharing.rs`.
