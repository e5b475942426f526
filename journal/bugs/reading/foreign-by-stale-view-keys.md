# Payments were called foreign although their view keys had come

## How it showed
A gateway's next page listed a payee's own payments as `foreign`, three seconds after its `view.keys` was in place. A supervisor's running exporter passed over a new firm's payments, although it had been given that firm's keys in time.
Two independent tests, of the clients and of a payee's reads, both run by a model, found it.

## Cause
The files were read again only after a handover, for a missing key of a known party, or by a reader without any key. And a kept cursor's entries had been judged when they were read ahead.

## Fix
Before a payment is given up, the client compares a digest of the files' bytes with that of its last load, once for each page. A time of modification would be cheaper, but two writes can share one. Undelivered pages with unreadable payments are reviewed in the same way, and are read again if the files have changed. A gateway's verifier looks too.

## What it cost
One or two reads of the key files for each page that has an unreadable payment. While a changed file is half written, such a page fails.

## Test
`view_keys_that_come_later_open_what_was_read_ahead_and_what_is_read_anew` in `cli/tests/cluster/readers/stale.rs`.
