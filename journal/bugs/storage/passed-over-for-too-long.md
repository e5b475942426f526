# Packs stayed passed over long after an outage, and were called damaged

## How it showed
A tester found both, on real processes. Sixteen packs were refused for 75 s at all validators. Their receipts got no answer for 400 s more.
After such an outage of spilled packs, `status` spoke of damage in packs with no bad byte.

## Cause
To bound the tries, each of N [passed-over](cue-despite-unreadable-files.md) packs waited N times 25 s. They had failed together, so they all waited together.
And the check of a spilled pack could not tell one that was passed over from one that had lost its slots.

## Fix
One such pack is tried every 25 s, in turn, and the first that can be read wakes all. The slots of a passed-over pack are still restored, but no damage is reported.

## Test
`many_packs_that_were_passed_over_are_used_again_as_soon_as_one` and `a_spilled_pack_that_was_passed_over_is_not_called_damaged`, in the store's `unreadable.rs`.

## Cost
See [the costs](../../measurements/costs-of-the-bug-fixes.md). No format changes.
That a pack whose reads hang held up thinning has [a page of its own](thinning-behind-a-bad-pack.md).
