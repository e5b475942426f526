# Members with twins of an honest key kept its peers from connecting

## How it showed

Four of 13 members enrolled with twins of an honest validator's signing key. When that validator restarted, an independent review saw saving stop for 50 to 262 s.

## Cause

X25519 takes a key, its negative and their sums with points of small order for one key, and an admission token did not name its listener. Whoever dialed a twin
so handed it a token that was good at the honest validator. The twin passed it on, and took the place that is kept for the true call.
Nobody had to prove at the founding that it holds its signing key.

## Fix

The listener's id is under the token's tag (M6). A member also [signs its file](../members/ceremony-unsigned-terms.md), which a twin cannot.

## Test

`net/tests/mesh/twin_keys.rs`, with a control.

## Cost

The wire version rose to 3, so all validators must be upgraded together.
