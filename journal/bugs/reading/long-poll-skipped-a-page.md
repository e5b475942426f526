# A long poll skipped saved payments

## How it showed
A payee that polled with `wait=30s` got a 200 whose `next` was beyond a payment that it was never shown. It took a link outage that ended just before the request was 10 s old.
An independent test of the clients, run by a model, found it.

## Cause
The gateway took a page from its reader, and then waited for the check for a fork. Its timeout dropped the page there. A flag, `has_gap`, recorded the loss, and the long poll read on without looking at it.
`StatementWriter::next` also took a page and then waited, for the signers and for a disputed batch. No caller cancelled it yet.

## Fix
`EntryReader::peek` may wait and moves nothing. It returns a `Peeked`, whose `take` moves the reader and can neither wait nor fail. The gateway checks for a fork between the two, and `has_gap` is gone. Python's native module takes a page only once Python has asked for it.
A statement keeps its page until that is confirmed and checked. Its errors are now final, since a second comparison with whole slots would have found those used up.

## What it cost
Python's `Client.entries` verifies one page ahead of its caller, where it had up to two.

## Test
`gateway/tests/reads/interruptions.rs` drops a read after every number of polls and goes on in four ways. It also fails all sources in six ways at every slot. `a_statement_that_is_dropped_after_any_number_of_polls_loses_nothing` does the first for statements.
