# A member named like another's id got its token

## How it showed

A tester, on real processes, enrolled a member under the name `3`. Validator 3's firm ran `status --via 3` with its token, which went to that
member, who then submitted in the firm's lane.

## Cause

`--via` takes an id or a name, and the first validator that fitted either won.

## Fix

A `--via` that fits two validators is refused, also if they have one name. Letting the id win would not do: a firm that is called `3` and
means itself would send its token to validator 3. The ceremony refuses a name of digits only. Cluster files that have one still load.

## Tests

`a_word_that_fits_two_validators_names_neither` and `a_member_cannot_be_called_like_anothers_id`. Both failed without the fix.

## Cost

In a cluster that has such a name, a command or a gateway with that `--via` does not start until it is given another, or the name is edited in its copy of the cluster file.
