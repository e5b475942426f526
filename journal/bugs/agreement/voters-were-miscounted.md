# Validators that could not vote were counted as voters

## How it showed
An independent test of the operator's tools let a validator's chunk store fill. One more loss then stopped saving, yet nobody was paged, and `approve` did not warn of replacing another seat.
Nor did it warn of adding a seat beside a dead one, and saving stopped while the newcomer was late.

## Cause
The alert counted connections. A full chunk store showed only in a text that peers do not get. And `approve` looked only at seats that both charters have.

## Fix
A validator publishes `chunk_store_full`. `status`, `approve`, the log and the new `tidelog_voters`, on which `TidelogQuorumAtRisk` now also fires, all go by `Status::can_vote`. `approve` counts added seats against the f of the next committee.

## Test
`an_added_seat_beside_one_that_is_dead_or_has_a_full_chunk_store_gets_a_warning`, and a case of the alerts' own test.
