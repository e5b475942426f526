# A gateway's page was too large for gRPC's libraries

## How it showed
After one batch of 400,000 tiny transactions, which a liar can make, a client with its library's default limit of 4 MiB failed at that slot each time.

## Cause
A page held whole batches, up to 8 MB and one batch more. A tiny transaction also takes three times as much in a page as in its batch.

## Fix
A gRPC page ends with the last batch that fits in 4 MiB. If the request sets `parts`, a batch that does not fit by itself comes in several pages. Their `next`
is its slot, and `next_index` the place in it. A `limit` never ends a read inside a batch.

An application must ask for parts, because no `next` of a part is safe for one that does not know them. With the batch's slot, it would resume there and see payments twice.
With any later number, it would take the rest of the batch for read. A first fix split for everybody, with a `next` of 2^62 or more that stood for the place.
An independent review undid that: whoever compared it with `retrieved` or with a payment's expiry believed that it had everything, and Python's `Gateway.read` returned nothing from there.

No other way is left. A library applies its limit to each message after decompression, and an application that knows nothing of parts can resume only between slots.
So a slot must come in one message, and the log already holds batches of up to 8 MB.

Python's `Gateway` had the same fault over HTTP. It refused any answer over 64 MB, and the page of the most crowded batch has about 110 MB. It now takes 256 MB.

## Test
`large_pages` in the gateway's tests resumes after each part, and reads as an application that knows nothing of parts. It bounds the memory of followers of both kinds. Python's `test_hostile_ports.py` has a page of that length.

## Cost
`gateway.proto` has three new fields. An application that neither sets `parts` nor raises its limit still fails at such a batch, with an error. That is a known issue.

## Honest batches
A later look at that issue showed that it took no liar. Validators advise batches of up to 4,000,000 bytes, and each payment takes up to 86 bytes in a page beside its envelope. So a busy gateway's own batches stopped a stock client.
A gateway now ends a batch where its page would pass 4 MiB. `no_batch_is_too_large_for_one_grpc_page_whatever_the_advice` shows that.

The largest batch of 250-byte payments is about a fifth smaller, by calculation. That can lower the rate of one account whose lane is at its limit of batches a second, which we have not measured.
What is left are a liar's batches, those of earlier releases, and plain transactions in an unsigned read. The argument above shows that those cannot be mended.
