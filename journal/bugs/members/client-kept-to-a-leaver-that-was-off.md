# A client with `--via` kept to a leaver that was switched off

## How it showed

It was a known issue. A gateway or a follower whose only node stopped before telling it of the handover waited for that node for ever.

## Cause

A client with `via` never searched for proofs, so only the leaver could release it.

## Fix

A search asks that one node first. Only if it is unavailable are the other validators asked, at their own addresses, for nothing but handover proofs, and without the token. An empty list of `spares` forbids even that.
If the others refuse the client, it could not go on there either, and its warning stays.

A URL that is in no charter, and that did not answer at the start, is still kept to. Nothing says whose it is, so no handover can show that it has left.

## Tests

`a_client_whose_only_node_is_gone_hears_of_the_handover_elsewhere` and `a_client_whose_only_node_is_down_asks_the_others_for_nothing_but_proofs` in `client/tests/answers/epochs.rs`.
`a_gateway_that_was_paused_until_its_only_validator_was_destroyed_pays_on` shows it on real processes.

## A timeout that was not traced

`a_running_gateway_whose_only_validator_was_replaced_…` once timed out under load. That test deletes the folder of the running leaver, whose next access to its disk then fails, and only that leaver could tell the gateway. This fix ends that dependence.
It is only a guess at the cause. Without the fix the test passed 60 runs, and 45 more on one core, and an idle leaver outlived its folder by 25 s.
