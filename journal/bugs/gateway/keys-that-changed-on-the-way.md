# Keys and topics that changed on the way

## How it showed
The key `"INV-1   "` paid once over gRPC and again over HTTP, and `GET` called it unknown. Python could not send `日本`, and paid `Ã©` under
the key `é`. A payment to the topic `M%FCller` was shown to the reader of `M%F6ller`, and not to Müller.

## Cause
HTTP trims a header, Python sent headers in Latin-1, and the query's parser put a replacement character for bytes that are not UTF-8.

## Fix
One rule, `check_key`, holds for the gateway and `submit --key`: 1 to 255 bytes of UTF-8, no ASCII control character, no outer space. Other text gets 400,
and never 404. Python sends UTF-8, and refuses what a header would change. A query that is not UTF-8 gets 400.
An odd key that an outbox or a state file already has is still answered, since a refusal would invite a second payment under a mended key.
An independent review found that a padded key of an earlier version still paid again by POST, whose header arrives trimmed. So the outbox also
files such a key under an alias, and asks for that before it calls a key new.
Python refuses a payment that its earlier versions may have made under the Latin-1 spelling.

## Test
`cli/tests/cluster/gateway/keys.rs` and `clients/python/tests/test_gateway.py`, with one list of keys. `gateway/tests/outbox/padded_keys.rs`.

## Cost
New keys with outer spaces or control characters are refused, and `submit --key` takes 255 bytes where it took 1,024.
The first start after the upgrade reads all settled records once, to index them anew, and a damaged one stops it as it does when the index is lost.
An outbox that remembers a padded key looks up each new key twice.
