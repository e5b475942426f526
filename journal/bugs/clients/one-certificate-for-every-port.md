# One port's certificate vouched for every port

## How it showed
A firm whose port certificate was in `--ca` signed one for another firm's host. On the path to that host it was taken for that firm, and got the token.
An independent review found it.

## Cause
All of `--ca` became roots, and rustls does not hold a root to `CA:FALSE`.

## Fix
A folder in `--ca` binds each certificate to one validator. In one file for all, the roots for a host are the authorities, and the ports' certificates that
name it (`client/src/trust.rs`). A first fix compared their lists of names, which missed a firm that copies another's names, or names a host whose true
certificate comes from an authority. Names prove nothing, so now a port's certificate must be the only key that can vouch for its host.
`--via` with an id at first compared the names with that validator's host alone. It now makes the same check as `--node`.
Python cannot list a context's ports' certificates, only count them. It refuses a context that trusts one beside any other, or one that can sign, and takes
a context for each validator. It counts again after each handshake, before it sends anything, since only then is a certificate from a `capath` loaded.

## Test
`cli/tests/cluster/credentials.rs` and `clients/python/tests/test_credentials.py`.

## Cost
The client builds 159 crates where it built 153. A root without `CA:TRUE` is no authority any more. A file that mixes ports' certificates with authorities,
or holds a renewal with a new key, must become a folder. Python cannot trust a self-signed certificate and its renewal at once: that takes an authority.
An authority that is trusted for all validators can still vouch for any of them, as it is meant to.
