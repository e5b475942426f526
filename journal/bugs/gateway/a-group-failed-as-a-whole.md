# One new key in a full outbox failed the requests before it

## How it showed

By reading. Over gRPC, retries of known keys got `RESOURCE_EXHAUSTED` if a request with a new key arrived just after them.
A key whose record could not be read did the same.
An independent review found it.

## Cause

The requests of a stream that have arrived go to the outbox as one group, to share a sync, and a refusal ended the stream for all of them.

## Fix

If the outbox refuses a group because of some key, each payment is put to it alone. One that is refused gets `STATE_UNAVAILABLE`, the others get their
outcomes, and the stream goes on. A first fix went only request by request, so a new key still failed the known ones beside it and after it.
A request that cannot be decoded, or has too many payments, failed those before it in the same way. It now ends its group, which is taken without it.
The details in a response end after 2 MiB, since 50,000 refusals made one that was too large for gRPC's libraries.

## Test

`a_known_key_is_answered_beside_a_new_one_in_a_full_outbox` and the four tests after it, in `crates/cli/tests/cluster/gateway/grpc.rs`.

## Cost

`gateway.proto` has a new state. A full outbox no longer ends a stream with `RESOURCE_EXHAUSTED`, so the application itself must pause before it sends a payment again.
