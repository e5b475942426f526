# A gateway aborted at each start after its seat was removed

## How it showed

An independent test of changes of members removed seat 4, and restarted a gateway that had `--node 4`. It aborted 2 s after each start, with "no entry found for key".

## Cause

The poll for new charters had its own copy of the rule that picks the home validator, and that copy did not know that seats can be removed. It then indexed the table of connections with the missing seat.

## Fix

`Members::home` is the only such rule, and the table of connections is private: a source that it lacks gets a connection on which calls fail. The other tables that are keyed by seat were gone through too.

- A client without failover also moves off a removed seat. A submission that the leaver has not answered still ends with an unknown outcome.
- A stream of submissions ends when its seat is removed, as it did when the seat changed hands.
- A running pipeline learns of added seats, and does not hold a leaver's lies or denials against the newcomer.
- Searches for handovers ask only present nodes. A leaver knows no later handover, and its answer ended a search.
- Mirrors 4 and 65,531 no longer share a number once seat 4 exists.

A command whose `--node` or `--via` names a leaver warns, and goes on as if the flag and its token were absent. Keeping to the leaver would have respected `--via`, but a gateway could then never pay.

## Test

`a_gateway_and_a_reader_start_after_their_seat_is_removed` in `cli/tests/cluster/readers/named_nodes.rs`, and `a_newcomer_does_not_serve_the_ban_of_the_liar_that_had_its_seat` in `client/tests/routing/newcomers.rs`.
A first fix lifted that ban but kept the stream closed for its 60 s, which an independent test's script showed.
