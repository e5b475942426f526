# The last resort after more than f lost disks stopped at the first thinned slot

## How it showed

The runbook said to read a lone survivor's log "slot by slot until it says 503". With `whole_log_mb` set, the first request had no answer
after 30 s, and the runbook never got to the newer slots, which that validator had whole and served when asked.

## Cause

A thinned slot is rebuilt from k validators, and a read waits for them. The runbook had only been followed with two survivors of four, which is k.
It also did not say how to name the slot, or which 503 is the end.

## Fix

The runbook now has a step for this: ask the other survivors, and go on with the next slot.
At first the validator still waited for ever, which an independent review held against it. Now one that is not ready refuses such a request over HTTP after 10 s, and names the slot.
It cannot tell peers that are gone from peers that are slow, so it goes on rebuilding, and a later request gets the slot. Over gRPC it still waits, since an export on a thin link would have to begin again.

## Test

`survivors::a_lone_survivor_gives_the_log_on_its_own_word` and `and_all_after_the_slots_that_it_has_thinned` follow the new step.
`a_read_of_a_thinned_slot_ends_while_the_peers_are_gone_…`, in the node's tests, got no answer without the limit.
