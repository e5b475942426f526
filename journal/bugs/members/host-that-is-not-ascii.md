# One host that was not ASCII kept an upgraded cluster from starting

## How it showed
A tester found it, on real processes. Under 77a5a8b one member's `client` was `https://tidelog.zürich.example:7403`. After the upgrade all validators refused the cluster file.

## Cause
[The fix that keeps controls out of addresses](ceremony-unsigned-terms.md) allowed only printable ASCII, also in cluster files that exist.

## Fix
A cluster file may have any letter or digit in a host. The ceremony still takes only ASCII, since other letters can look alike.

## Test
`a_host_may_have_any_letters_but_nothing_that_steers_a_terminal` in `core`, and `nor_letters_that_look_like_others` in the ceremony's tests.
