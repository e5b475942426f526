# A validator that had not caught up said that the log ends early

## How it showed

A validator was started on an old or an empty disk. It answered 404 for the receipt of a saved position, and
`GET /v1/log` gave 200 with 0 or 1 of the 21 entries that it had served before. One that was cut off said 404 too.

## Cause

The port went by the validator's own idea of the log's length, which a validator that is behind cannot check.

## Fix

Rule O8. A slot gets 404 only after a barrier has been ordered before it. A validator that is not voting, or is downloading
what it has lost, serves its slots and then fails where a plain read would end. A read that meets a cut-back fails too.

At first any loss counted, while the validator lagged by a slot. An independent review found that one damaged slot, or an archive
that does not answer, then failed the plain reads of a busy validator until that was mended. Now only a loss that can have shortened the prefix counts.

## Test

`crates/node/tests/node/port/behind.rs`, over HTTP and gRPC.

## Cost

A request for a slot that does not exist adds an empty batch to the log, which simultaneous requests share.
At a validator that has not caught up, a plain read ends in an error, and over HTTP needs a `limit` that it reaches.
