# Followers that ended by themselves

## How it showed
`read --follow` and `export --follow` exited after 26 s of an idle log if other firms' ports denied them. With one liar they exited 3 s into a
restart of the others.
An independent review found it.

## Cause
A follower gave up after n denials or lies, and counted the same validator again in each round.

## Fix
It gives up only when the latest answer of every validator was a denial or a lie (`client/src/rotation.rs`).

## Test
`a_follower_outlasts_…` in `client/tests/answers/endings.rs`.

In the Rust library, [hedged reads](../../decisions/reading/hedged-reads.md) have since replaced this fix.
