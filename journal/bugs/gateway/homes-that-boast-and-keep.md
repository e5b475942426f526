# A lying home kept payments

## How it showed
A home that boasted of its link, held a lone payment for 3.7 s and then refused it, kept it for ever. Five of 16 that boasted and swallowed held 64% of
the load for more than 8 s. Three tests had been loosened, and one deleted.
An independent review found it.

## Cause
Beside a boast every honest link looked thin, so only liars got the load and the probes. What they swallowed exceeded the retry budget, and waited 30 s.

## Fix
A validator that refuses a transaction of 10 s is not believed for a minute. Probes ignore claims, and go out once a second until one is answered.
The claims of a validator that is late do not count, and a spare that has just saved something comes first.
What a lost validator withholds while it goes on talking is sent elsewhere without the budget.

## Test
`client/tests/routing/bounce.rs`, and `liars.rs` with its earlier bounds. With seven seeds for the order of spares, the bound of 8 s was missed with two in a trial.

## Cost
Twice as many probes while the cluster is stalled, and more repeats beside a validator that talks and saves nothing.

A home that is only slow kept its load until [a later fix](home-that-dawdles.md).
