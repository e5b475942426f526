# A removed mirror stayed ready

## How it showed
An independent test of the operator's tools removed a running mirror by a charter. It refused every read, and still answered `/readyz` with 200.

## Cause
Only members count stalls. A leaving validator stops voting, which fails the probe, but a mirror's state does not change.

## Fix
No node is ready unless it is a member.

## Test
`validators_only_vote_from_the_charter_that_sets_agree_to_the_one_that_clears_it`.
