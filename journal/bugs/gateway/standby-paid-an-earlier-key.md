# A standby paid a key from before the upgrade again

## How it showed

The manual warned of it. An independent check of clients' requests against the promises showed it: a standby on an empty folder answered 404 for a key that the earlier release had paid, and then paid it.

## The cause

Only the upgraded folder knew that the account had such keys.

## The fix

The gateway that has the outbox says so in its term. Until the retention has passed, a gateway without it answers 503 for every key that it does not know. It also withdraws the keys that it took before it learned of the outbox, which would otherwise be paid when the wait ends. [The design](../../decisions/gateway/how-far-back-a-history-reaches.md) has the options, and the case that remains.

## The test

`a_standby_takes_no_key_until_it_has_the_outbox_or_the_operators_word`, and `a_key_that_was_taken_before_the_chain_told_of_an_outbox_is_never_paid`.
