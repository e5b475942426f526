# A mirror's token went to the firm that got a new seat

## How it showed

An independent test of the operators' tools ran `read --via 4 --token-file` for the mirror with id 4. After a charter had added seat 4, the same command showed that token to the newcomer.

## Cause

A number names a seat if there is one, and otherwise a mirror. The check for a `--via` that fits two nodes saw only the seat.

## Fix

With a token, a number that is both a seat and a present mirror's id is refused, and the error asks for the name. Nothing tells which of the two firms is calling, so the newcomer must use its name too.
A seat that changes hands still passes its number on. The token that its new holder may then see is for a node that has left.

## Test

`a_mirrors_token_does_not_go_to_the_seat_that_gets_its_number` in `cli/tests/cluster/readers/named_nodes.rs`.
