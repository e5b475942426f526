# A validator said that it lacked a quorum that it had

## How it showed
An independent review ran 22 validators on an overloaded machine, and cut off seven. Again and again the others logged
"it needs a quorum of 15, and hears 15 of 22 vote", which sends an operator looking for a validator that is not missing.

## Cause
One line served both for too few voters and for a log that has stood still for 7 s.

## Fix
With a quorum of voters, the line says that they make no progress, and to look for overloaded machines or links (`node/src/observer.rs`).

## Test
`a_quorum_that_makes_no_progress_is_not_said_to_be_missing`.
