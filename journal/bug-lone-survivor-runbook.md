# The last resort after more than f lost disks stopped at the first thinned slot

## How it showed

The runbook said to read a lone survivor's log "slot by slot until it says 503". With `whole_log_mb` set, the first request had no answer
after 30 s, and the runbook never got to the newer slots, which that validator had whole and served when asked.

## Cause

A thinned slot is rebuilt from k validators, and a read waits for them. The runbook had only been followed with two survivors of four, which is k.
It also did not say how to name the slot, or which 503 is the end.

## Fix

The runbook now has a step for this: give each request a time limit, ask the other survivors, and go on with the next slot.
The validator still waits. It cannot tell peers that are gone from peers that are slow, and a deadline would keep a large batch from a thin link for good.

## Test

`survivors::a_lone_survivor_gives_the_log_on_its_own_word` and `and_all_after_the_slots_that_it_has_thinned` follow the new step, but for its time limit.
