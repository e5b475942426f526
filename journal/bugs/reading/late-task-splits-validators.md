# A late task split honest validators on a clean batch

## How it showed

An independent review made three honest validators judge one clean batch `[Invalid, Clean, Clean]`, for good. A liar sent
false whole bytes for its own batch. While they waited to be judged, the victim's log was cut back, and it gathered true chunks.

## Cause

The download buffer knew only that the slot waited for *a* task. It took the old task's "no verdict" for that of the new one,
which had chunks, and so concluded that the batch was unclean. The second pass then mended without trying the clean reading.

## Fix

Any one of three changes would have prevented it (rules R2 and R10).

- Each task has a ticket, and whatever waits takes only the outcome that shows it. A ticket is an allocation compared by
  address, so there is no counter that a fresh start could reset.
- A judgement says itself why it failed. The buffer remembers nothing about the material.
- The second pass reads its chunks as a clean batch first.

## Test

`node/tests/reading/late_tasks.rs` tells the story. `protocol/src/retrieval/tests.rs` and `tests/judge.rs` guard each change alone.

## Cost

One more decoding for each unclean batch, and none for a clean one.
