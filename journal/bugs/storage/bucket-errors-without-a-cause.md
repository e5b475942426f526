# A bucket's failures did not say what was wrong

## How it showed
In an independent review, a validator with an `http://` endpoint and no `allow_http` started, and never archived anything. Its status said
"builder error". A server that hung and one that spoke no TLS both gave "error sending request".

## Cause
The library checks the scheme only when it sends a request, and leaves the cause of a failure out of its text.

## Fix
Such an endpoint can never work, so it is refused at the start, with the option's name. Every failure ends with its root cause
(`store/src/archive/bucket.rs`).

## Test
`an_endpoint_without_tls_is_refused_unless_that_is_allowed` and `a_request_that_fails_says_why`.

## Cost
A validator that ran with such an endpoint does not start until the setting is mended.
