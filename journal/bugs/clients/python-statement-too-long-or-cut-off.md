# Python refused a long statement, and returned a broken one

## How it showed
`Gateway.statement` raised `Unproven` for a true statement of over 256 MiB. Behind nginx with its defaults, it returned 3 to 6 MB of 35 with no error when the gateway was restarted.
Two independent tests of the clients, run by a model, found the two faults.

## Cause
The limit for pages applied to every answer. And nginx speaks HTTP/1.0 to the gateway, so a stream that breaks off looks as if it had ended.

## Fix
A statement has no limit, since the gateway is trusted. It is asked for again unless its last line has a slot after the period, which is how every statement ends. That needs no mark from the gateway, so it holds with earlier gateways too. Refusing HTTP/1.0 would have stopped every such proxy that works today.

## What it cost
A statement takes twice its size in memory. `curl` still cannot tell, so the manual says to verify a statement before filing it.

## Test
The two `test_a_gateways_statement_…` in `clients/python/tests/test_statements.py`.
