# Python's `Gateway` sent its token in the clear

## How it showed
An independent test of the clients gave it an address with no scheme, a token and `tls`. A listener at that address read the token.

## Cause
Such an address always became `http://`, and `tls` was then ignored.

## Fix
With `tls` it becomes `https://`. `tls` beside `http://` raises `ValueError`, and so does a token for plain HTTP off loopback. A token for loopback bypasses `http_proxy`, which would have carried it off the machine.

## Test
`test_wrong_addresses.py` has one for each of those.
