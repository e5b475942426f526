# A token that was shown to every validator

## How it showed
With its own validator away, a gateway or a command sent its firm's token to the other firms' ports, which could then submit and read in
its name. `--node` cancelled `--via` without a word. Python did the same with a list of validators.
An independent review found it.

## Cause
Every connection got the same credentials, and a command without `--node` looked for its home by showing the token to all.

## Fix
The library gives the token to the connection to home alone, and Python to the first validator of its list. A command with a token must name
its validator with `--via` or `--node`. `--via` always holds, and a `--node` that names another is refused. In `status`, `--node` only picks the row.

## Test
`cli/tests/cluster/credentials.rs` and `clients/python/tests/test_credentials.py`.

## Cost
One token no longer serves at several validators, even if all list it: failing over to locked ports takes a certificate.
The lab and the outside check's gateways now have certificates for that reason.
