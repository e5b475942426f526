# Large pages never arrived on a thin link

## How it showed
Anybody can send large payments to a topic. Its reader then stopped for good: Rust's at 1.2 Mbps, and Python's at 4 Mbps.

## Cause
With failover a whole page had 20 s at most, and each attempt began it anew.

## Fix
An attempt that runs out while the page still arrives, at 4 KB a second or more, counts against nobody, and the next is longer: by 30 s in
Rust (`client/src/page_timer.rs`), and by 20 s in Python.

An independent review found two more. A search for first copies had a limit of its own on a whole page; it now limits only the time in which
nothing arrives. And a reader that only home admits ended with the others' denials after the first attempt; those no longer count then.
A second review narrowed that to a page from home, since a liar that trickled a page could hold a reader whom all others denied.

## Test
`a_page_that_takes_longer_than_any_silence_may_last_arrives`, the three tests after it, and `test_a_page_that_is_still_arriving_gets_more_time`.

## Cost
Liars that are asked one after another can each hold a reader, or a search, for longer than the one before.
A lying home that alone admits a reader cannot be told from a thin link. One page has at most 16 MiB and must come at 4 KB a second, so that
ends too, but by that arithmetic only after days. The way to another validator is a certificate.

In the Rust library, [hedged reads](../../decisions/reading/hedged-reads.md) have since replaced this fix.
