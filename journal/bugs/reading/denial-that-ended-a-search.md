# A stranger's denial kept a search from reading whole slots

## How it showed
A tester ran a gateway that only its own validator admits, while no other validator downloaded. That validator was paused once during a search. The payment then stayed pending for good, with `/readyz` at 200.

## Cause
A search turned from its topic to whole slots only if the read ended as unavailable. But a read ends with the error of the last validator that it has asked.
After the pause the search was patient enough to ask a second one, which denied it.

## Fix
Any failure of the topic turns the search to whole slots, and has it look for a validator that has them.

## Test
`a_search_reads_whole_slots_at_home_though_a_stranger_has_denied_it_the_topic`, in the client's `endings.rs`.

## Cost
A search that every validator denies asks twice before it says so.
