# The exporter blamed the password for a certificate

## How it showed

An independent test gave PostgreSQL a certificate that was signed with ECDSA and SHA-512, or with RSA-PSS. With `channel_binding=require`, `psql` connected, but `export` told its user to check the password.

## Cause

The TLS adapter, tokio-postgres-rustls 0.14, has no binding hash for those two. Any error without a code from the server got the remedy for passwords.

## Fix

The remedy now says what channel binding needs. That adapter has no later release, and hides the server's certificate from a wrapper. So `export/tls.rs` now joins rustls to the driver itself, and takes the hash of RSA-PSS from the signature's parameters.

## Test

`a_server_that_is_not_named_as_local_must_have_tls_unless_the_address_says_otherwise` in `cli/tests/cluster/export/access.rs` draws the same error from a server without TLS.
`channel_binding_works_with_a_certificate_that_is_signed_with_sha_512` and `channel_binding_works_with_either_padding_of_rsa` connect to a real server with such certificates.
