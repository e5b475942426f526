# A pending list vanished behind another application's conflict

## How it showed
An independent test of the gateway retried an unrelated key with other data at a standby. Five pending keys of a faultless `SubmitInOrder` stream went from `pending` to 404.

## Cause
A conflict withdrew the later keys of all lists.

## Fix
It withdraws only those that have the key among their [predecessors](../../decisions/gateway/predecessors-in-lists.md), directly or through others.

## Test
`a_conflict_withdraws_only_the_lists_that_have_its_key`, and with power cuts `a_conflict_withdraws_all_behind_it_in_its_list_and_nothing_of_another`
