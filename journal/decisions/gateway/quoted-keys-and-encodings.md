# Quoted keys and encoded bodies

## The problem

An independent review sent requests as their standards write them, and got two wrong answers. `Idempotency-Key: "k"`, which is the
form of the IETF's draft, and `k` were two payments. A body with `Content-Encoding: gzip` was saved undecoded, at both ports.

Looking for others of the kind found four more. `Transfer-Encoding: gzip, chunked` was saved undecoded too. A compressed gRPC
message got `INVALID_ARGUMENT`, where the standard names `UNIMPLEMENTED`. A call with `application/grpc+json` was read as protocol
buffers. And a validator did not look at a gRPC call's type at all.

## Keys

| option | why not |
| --- | --- |
| Refuse a quoted header. | Libraries that follow the draft could never pay. |
| Require the quotes. | Every existing application sends the bare key, and a string of RFC 9651 holds only ASCII. |
| Take the quotes off if the header parses, and else take it as it stands. | `"é"` does not parse, so it would be a second payment beside `é`. |
| Ban a leading quote from keys. | Promise N25 allows such keys, and gRPC carries them well. |

So a header that begins as a string or a display string does must be one, and any other is the key itself. The display string is
there so that every key has a header: `"é`, for one, has no other. The Python package sends the bare key unless it begins so. If it
quoted every key, it would pay old keys again at a gateway that is not yet upgraded.

Earlier releases stored `"k"` with its quotes. A header that is literally such a key therefore names that payment. Rewriting the stored key
alone would not do: an outbox may hold both `"k"` and `k`, and each must keep its answer.

## Encodings

Decoding gzip would be one library call. But 4 KB can then cost 4 MB of work on the port's two threads, before any rate applies, and
a payment of 250 bytes gains nothing from it. So the listener refuses every encoding, in one place for both ports.

A gRPC call is refused by its header, and not at its first compressed message. A library may send small messages
uncompressed, and such a client would work until its first large group of payments.

One trap: the tests that flood a port with hand-made frames sent no type. With the new check most of them still passed, on 415s, without reaching
the code that they are about. They now send it.
