# Fast uptimes paid a key twice

**Found by** an independent reading of our proofs, run by a model, and shown on real processes of 0.4.0.
It is narrowed, and the rest is open.

## How it showed

All clocks of the validators and the gateways ran five times too fast. A key was forgotten 110 s into a
retention of 300 s, and its retry was paid again.

## Cause

Both ages of a key went by uptimes alone. [The proof](../../decisions/time/what-rests-on-clocks.md#the-retention-of-keys)
that no rule can do better lets wall clocks run fast too, so it covered less than we assumed.

## What was tried

| a further guard | verdict |
| --- | --- |
| a third age, by the log's time | It was not built. A block's time is only a lower bound, so a batch can be younger than its block says. And after clocks have leapt ahead, the log's time stands still, so folders would fill up for as long. |
| the gateway's date | A leap of the date, which is the common fault, must not count. |
| **Running time follows the slower of the gateway's uptime and its wall clock.** | Built. It may lead the wall clock by 2 s, and a leap in either direction earns or loses no more than that. |

A key is now forgotten early only if over f validators' uptimes run fast, and both clocks of a gateway
do too, or a thief signs false times. It costs that a gateway whose thread stalls for over 2 s does not
count that time, so its keys stay that much longer.

## What is left

The case that showed the bug still does. There every clock of every machine runs fast at one rate, so
each program gets the same inputs at the same readings as with right clocks, and none can act otherwise.

## Tests

`fast_uptimes_make_a_gateway_forget_no_key_while_its_wall_clock_is_right`.
`a_gateway_forgets_no_key_early_even_if_all_clocks_run_fast` is expected to fail. Both are in
`crates/gateway/tests/folder/ages.rs`.
