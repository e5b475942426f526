# One client's retries jammed a validator

## How it showed

A client resent transactions from 2,000 old blocks. Under a third had a receipt after three minutes, and other clients' verified reads
were refused meanwhile. After 6,000 retries the validator still sent 16,000 messages a second ten minutes after the client had gone.
An independent review found it.

## Cause

The submissions task asked for the acks of every awaited batch each second, past the limit of 20 old blocks a second, and
went on when the stream had closed. That used up what peers answer, which the validator needs for catching up too.

## Fix

That task asks for nothing any more. It hands a retry of an ordered batch, or a batch whose acks are a second overdue, to its
session (`port/unproven.rs`). The session asks like a read, in its client's turn, and that ends with it. A turn is now spent only
when it comes: before, a client that asked and hung up left a debt for everybody to wait out.

## Test

`crates/node/tests/node/port/old_retries.rs`.

## Cost

Retries get their receipts at 20 old blocks a second, shared with reads. A small burst of them used to be answered faster.
