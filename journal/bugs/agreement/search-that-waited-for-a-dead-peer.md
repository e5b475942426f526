# After an outage, the search for blocks waited for a peer that stayed down

## How it showed
A tester found it, on real processes. A validator had yet to fetch its old blocks when all its peers were killed. After 400 s two came back, and one stayed down. It then retrieved nothing for 115 s, and gave no cue.

## Cause
Blocks and leaves are asked of one peer at a time, and the timeout doubles with each round of silence. If the outage ended in the turn of the peer that stayed down, all of that turn was waited out. After an hour that is up to 17 minutes.

## Fix
A peer that has been silent for 20 s keeps its request and its time, but the next peer is asked meanwhile (rule R4). Nobody has two such requests at once, and the first true blocks cancel the others.

## Test
`a_peer_that_stays_down_after_a_long_outage_holds_no_search_up`, in the protocol's `fetches.rs`. Without the fix its longest wait is 1,030 s.

## Cost
Where peers take over 20 s to answer, several may read and send the same blocks. Each peer that stays down can still cost 20 s in a round. A liar that sends a byte now and then has not stalled, and can use up its turn as before.
