# With its home down, a client sent nothing for a minute after a stall

## How it showed

A tester, on real processes, killed a gateway's validator, and cut another off for 20 s or overloaded the rest. Afterwards the gateway sent nothing to three idle validators for 42 to 58 s (P2, N19, N23).
Under 77a5a8b it went on after 9 s. Nothing was lost or paid twice. One run of the promise check had left 98,250 payments unanswered for 70 s, which fits this but was not traced to it.

## Cause

Since [the fix for homes that boast](../gateway/homes-that-boast-and-keep.md), a validator that refuses a stale transaction is not believed for a minute. Honest ones refuse too, in a stall.
Such a validator was meant to come last, but was left out.

## Fix

If home takes nothing and no other spare has room, a transaction that has waited 2 s goes to the one that refused longest ago. So a liar that goes on refusing gives way to the others.
It costs that such a liar gets transactions again in that state, and can hold them for as long as any spare can.

## Tests

`validators_that_have_refused_in_a_stall_are_used_again_while_home_is_dead` and `so_they_are_beside_one_that_goes_on_refusing`, in `client/tests/routing/failures.rs`.
