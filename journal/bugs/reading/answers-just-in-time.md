# True answers, given just in time, held up reading

## How it showed

In an independent review at n = 16, five liars attracted requests and answered each truly, just before it was late. Reading
took 9.7 s, against 1.2 s without them. One such liar made it 4.5 s.

## Cause

A request's second began only when the one before it was answered. A reader may have 16 open with one source, so the last could
wait for 16 s, and the retrieved prefix with it.

## Fix

A request's time runs from when it was sent. Only bytes add to it, its own and those of the requests before it, at half the
source's share of the download (rule R4). So an honest source with a long queue is not late, as long as it keeps sending.

## Test

`node/tests/reading/slow_sources.rs`

## Cost

A source that pauses before each answer, as for a slow archive, is late sooner. It is asked again with twice the time if nobody else can answer.
