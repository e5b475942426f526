# An answer to an earlier process made an honest batch invalid

## How it showed

An independent review stalled an honest peer's retrieval across the asker's restart. The asker then judged an honest
owner's batch invalid, with no fault of any disk.

## Cause

Request ids begin at 0 in every process, and a verdict counted by its place in the answer. So the peer's true "invalid" about
one slot answered the new request of the same id, about another. With f liars that made f + 1 (rule R6).

## Fix

Every part of an answer carries the hash of its question, which names the slots, and counts for no other (rule R10). A new
process may well ask the same question with the same id. So a part also carries the serial number of its answer, and parts of
two answers are never joined. Nothing rests on chance.

## Test

`node/tests/reading/late_answers.rs` tells the story, and `protocol/src/retrieval/tests/requests.rs` checks both fields.

## Cost

The wire version rose to 3. Each part, of up to 8 KB, is 33 to 42 bytes longer.
