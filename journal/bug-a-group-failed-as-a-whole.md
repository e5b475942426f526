# One new key in a full outbox failed the requests before it

## How it showed

By reading. Over gRPC, retries of known keys got `RESOURCE_EXHAUSTED` if a request with a new key arrived just after them.
A key whose record could not be read did the same.

## Cause

The requests of a stream that have arrived go to the outbox as one group, to share a sync, and a refusal ended the stream for all of them.

## Fix

A group that is refused is tried again request by request. The stream ends only at the request that is itself refused.
That one is still taken whole or not at all: `GetTransaction` answers for its known keys.
A request that cannot be decoded, or has too many payments, failed those before it in the same way. It now ends its group, which is taken without it.

## Test

`a_new_key_in_a_full_outbox_does_not_fail_the_requests_before_it` and `a_malformed_request_does_not_fail_the_requests_before_it`, in `crates/cli/tests/cluster/gateway/grpc.rs`.
