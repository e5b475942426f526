# Tests for six known issues of speed

Six entries of KNOWN-ISSUES.md had no test that is expected to fail. Three have one now. The models did not show the other three.

| issue | test | what it shows |
| --- | --- | --- |
| Silent neighbours | `liars_that_are_most_of_its_neighbours_do_not_make_an_idle_uplink_look_thin` | With 24 liars among 31 neighbours, 200 Mbps are taken for 23 after twenty link tests. |
| Miscoded batches are read singly | `a_read_asks_for_the_evidence_of_several_archived_unclean_batches_at_once` | A read of four such batches asks only about the first. The simulator has no read streams, so it runs four validators in one process, and counts requests. |
| A busy gateway's move | `a_gateway_that_nearly_fills_a_lane_soon_works_off_the_backlog_of_a_move` | At 92 Mbps, payments that come 2 to 4 s after home hangs still wait 3 s. At 24 Mbps they wait under 1.5 s. |

We had guessed that the longest wait at a move grows with the load. In the model it hardly does: 2.6 s at 8 Mbps, and 3 s at 92. What grows is how long the backlog lasts. The model has no slow start, and always a near lane with room.

| not shown | what was tried |
| --- | --- |
| The start of a flood | In pacing's model, all honest downlinks of 16 were flooded for 3 s in 112 ways: with queues that flicker together or apart, with and without losses, and with silent liars. The uplink always served 85 Mbps or more in the next second, and over 180 in the one after. The model has no congestion control and no retrieval timeouts. |
| A distant gateway at a handover | In the simulator with eight validators, 20 seeds each for a leaver and for new keys gave at most 1.56 s. With the changes of `hand-over-16` and one or two validators down, six seeds gave at most 2 s. The aim is 2.5 s. |
| A firm behind a thin link | Nothing was tried. The cause is unknown, and a test of a guess would not fail for the same reason. |
