# A web page could pay, and write and read the log

## How it showed

A page of another site sent a POST to a gateway's gRPC path on loopback, which needs no preflight, and it was paid. At a
validator's open port a page could submit in the same way, and read the log through a name that it had pointed at loopback.
An independent review found it.

## Cause

A gateway without a token checked only `Host`, and a validator's open port checked nothing.

## Fix

Both ports use `crates/listener/src/browsers.rs`. A request without a token gets 403 if its `Origin` or `Sec-Fetch-Site` shows
another origin. That includes a client certificate, which a browser presents for any page. In plain HTTP/1, `Host` must also be
`localhost` or an IP address. A gateway's gRPC methods also need their content type. Probes and the files of the status page are public, as before.

## Test

`crates/node/tests/node/port/browsers.rs` and `crates/cli/tests/cluster/gateway/browsers.rs`.

## Cost

A validator's open port can no longer be reached over HTTP/1 by another name. A proxy in front of it needs a token, or must rewrite `Host`.
