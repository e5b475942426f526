# A gateway's page was too large for gRPC's libraries

## How it showed
After one batch of 400,000 tiny transactions, which a liar can make, a client with its library's default limit of 4 MiB failed at that slot each time.

## Cause
A page held whole batches, up to 8 MB and one batch more. A tiny transaction also takes three times as much in a page as in its batch.

## Fix
A gRPC page ends with the last batch that fits in 4 MiB, and a batch that does not fit by itself comes in several pages. The `next` of such a part cannot be
its slot, or a reader that resumes would see payments twice. A second field would not help an application that stores only `next`. So `next` itself then
stands for the slot and the index (`gateway/src/bookmark.rs`), and both gRPC and HTTP resume from it. A `limit` never ends a read inside a batch.

## Test
`large_pages` in the gateway's tests, which resumes after each part.

## Cost
Inside a batch of more than 4 MiB, `next` is a number of at least 2^62 and no slot. An application that had raised its limit, and compares `next` with slots,
must pass over such pages when it does. They are never `current`.
