# One port's certificate vouched for every port

## How it showed
A firm whose port certificate was in `--ca` signed one for another firm's host. On the path to that host it was taken for that firm, and got the token.

## Cause
All of `--ca` became roots, and rustls does not hold a root to `CA:FALSE`.

## Fix
The roots for a host are the authorities, and those other certificates that name this host (`client/src/trust.rs`). A firm could also list another's host
beside its own, so two certificates that name one host with different lists of names are refused.
OpenSSL does hold a root to `CA:FALSE`. Python refuses a context in which a certificate names a validator's host and can sign.
It cannot list a context's other certificates, only count them. So with a token it also refuses one context that trusts a port's certificate among
others, and takes a context for each validator instead.

## Test
`another_firm_that_is_trusted_cannot_pose_as_a_port`, in Rust and in Python, and `test_a_firm_that_names_another_s_host_in_its_own_certificate_gets_no_token`.
`nor_can_one_that_names_the_host_of_a_firm_with_an_authority` is expected to fail: if the true certificate comes from an authority, or has the very
same names, Rust does not notice one that names another's host.

## Cost
The client builds 159 crates where it built 153. A root without `CA:TRUE` is no authority any more.
Whoever adds a certificate must still see that it is no authority's. A Python program with a token and several ports' certificates must pass `tls` by validator.
Without a token, or with certificates in a `capath`, Python does not notice one that names another's host.
