# One liar hung or steered the Python client

## How it showed
With three honest validators at hand, one that sent a byte of a header every 5 s held a call for ever. A redirect reached a service
inside the client's network, took 2 GB, or raised an error that ended every call. So did a malformed gRPC header.
An independent review found it.

## Cause
`urlopen` follows redirects, and its timeout begins anew with each byte. Only the exceptions of a list made the client move on.

## Fix
`exchange.py` follows no redirect, and hangs up at one deadline for the whole exchange. Any exception leaves that validator for the next.

## Test
`clients/python/tests/test_hostile_ports.py`.

## Cost
Each HTTP request starts a timer's thread.
