# A follower never again asked a validator that had once only voted

## How it showed
A tester started `export --follow` while three of four validators only voted, switched those to downloading, and killed the fourth. The exporter stood still, and exited when the fourth came back as one that only votes.

## Cause
A reader dropped such a validator for the rest of its life, though the setting can change at any restart.

## Fix
A follower leaves it out for 10 s only. A read that has an end still asks it once. A second tester found that a follower still exited if all only voted for a moment, as when roles are swapped. It now waits.

## Test
`a_follower_goes_back_to_a_validator_that_once_only_voted` and the test after it, in the client's `endings.rs`.

## Cost
A follower that moves on, as it does in an idle log, asks each such validator again, at most once in 10 s. If all only vote for good, it waits for good, unless it is pinned to one.
