# Python passed over all its payments in silence

## How it showed
`Client.entries` without a topic yielded nothing, with no error and no warning, although `TIDELOG_VIEW_KEYS` named the keys as the manual says. `Gateway.read` was as silent at a gateway without keys.
An independent test of a payee's reads, run by a model, found it.

## Cause
`Client` ignored the variable. The default `on_unreadable` drops foreign payments, and a reader without keys calls all payments foreign.

## Fix
`Client` reads the variable. Both readers warn once if they pass over a payment without having any key, unless the caller handles unreadable payments itself. For that, a gateway's page has `no_view_keys`.

## What it cost
Nothing.

## Test
`test_a_reader_without_view_keys_warns_and_a_client_finds_them_by_the_variable`.
