# A look back began anew at each restart

## How it showed
One tiny payment whose validity began long ago makes a reader look back over 32,768 slots. An exporter that was killed more often than that
takes wrote nothing, and a payee that changed its gateway did not catch up. The outside check's forger had been made to hold that attack back.
An independent review found it.

## Cause
What a look back had found was only in the memory of its one reader.

## Fix
A look back that takes over a second writes a *memo* each second: the valid copies of the slots that it has read. A memo is a fact of the log,
so every later look back over that topic skips those slots, in any process. It has a checksum, and one that is damaged or missing is passed over.
Gateways keep memos in their folder, and exporters under `--state`. The forger attacks throughout again.

Python's `Client.entries` keeps memos of its own in the folder that it is given as `memos`. Like the Rust library, it writes nowhere unasked.

## Test
`memos` in the client's tests of answers. In Python, `test_a_reader_that_never_outlives_a_look_back_gets_through_it` and the one after it.

## Cost
Up to 1.2 GB of disk, at 40 bytes for each payment that was looked back over. A reader hashes 64 more bytes for each payment.
Python keeps 48 bytes for each, and deletes what is over a lifetime away from its look back. `Deduplicator::take` now takes a `ValidCopy`.
