# An import paid a key that had got 410

## How it showed

The manual warned of it. An independent check of clients' requests against the promises imported a backup of an outbox from before a payment expired, and a late retry of that key was paid.

## The cause

The import took the missing keys from the log, where an expired payment leaves no trace, and then called every other key new.

## The fix

An outbox that is known to lack keys counts as none: until the retention has passed, the gateway answers 503 for every key that it does not know. Such a key cannot be told from a new one, so the firm waits, finds the true outbox, or gives `--forget-earlier-keys`.

## The test

`a_backup_of_an_outbox_pays_no_key_that_its_original_may_have_cancelled`.
