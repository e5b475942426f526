# A member did not start without its old charter file

## How it showed
An independent test of the operator's tools deleted the file that a former newcomer's `--charter` named. Every restart then failed, though the node's own folder listed it.

## Cause
The start opened that file first.

## Fix
If the file cannot be used and the node loads without it, the start only warns.

## Test
The end of `a_newcomer_is_told_that_its_charter_has_lost_to_a_rival_and_joins_by_the_next`.
