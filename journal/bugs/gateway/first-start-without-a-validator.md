# A gateway whose first start reached no validator searches the whole log (open)

## How it showed
A tester found it, on real processes. An outbox was made with a wrong token, and started again with the right one. Its first payment then took 7 to 8 s, for a log of 300 MB, where it takes 0.4 s. The wait grows with the log.

## Cause
A new outbox begins its search for seals at the first head that it gets. One that stopped before that knows no slot from which on a copy of it could have paid, so it begins at 0.

## Why it stays
Such a folder has the same bytes as a backup that was made just then, whose original has paid since. To treat it as new, with its old secret or a fresh one, would let that backup pay retried keys again in silence.
To refuse `--new` until a validator answers would break the promise that a start needs none. The runbook now says to delete such a folder if it has taken no key.

## Test
`an_outbox_that_never_saw_the_log_need_not_search_all_of_it` is expected to fail.
