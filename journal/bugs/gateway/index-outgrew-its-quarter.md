# A gateway's index outgrew the quarter that was left for it

## How it showed

A tester found it on real processes, with no fault: `--disk-mb 64` on a disk of 80 MB. Payments of 250 bytes halted the outbox 14 times in a minute.
With 100 bytes or fewer it halted every 1.5 s and paid nothing more, also after a restart. No key was paid twice.

## Cause

A key takes about 38 bytes of index, however small its payment is. A merge needs that once more, and fjall kept the merged tables until its next merge had ended.
And each opening began the merge that had failed, which filled the disk again before the outbox could write.

## Fix

- Merged tables are deleted when the next segment is added.
- The index is reckoned at 96 bytes a key. What it needs beyond an eighth of the budget, and beyond any further room on the disk, counts against the budget.
  Old keys are then forgotten sooner, or new payments get 429. None is forgotten before `--keep-hours`.
- An opening that finds no room for a merge starts no thread for it. A pile for which there is no room is given up only if it holds forgotten keys, or has 128 runs.

## Test

`a_quarter_more_than_the_budget_holds_small_payments_and_a_merge_of_their_index`, `merged_tables_are_deleted_with_the_next_segment` and `no_merge_is_begun_without_room_for_it`.
The tester's cases now run without a halt.

## Cost

On a disk with just a quarter more, the budget holds about an eighth fewer payments of 250 bytes at the highest rates, and almost half fewer of 10 bytes. On a roomy disk nothing changes.
The index has one more entry for each segment, with its number of keys. Earlier releases ignore it, and for their segments it is estimated.
The index is opened twice at a start. An outbox that was opened without room halts for a second when the room is back, to start the thread.

A tester of this fix found two more faults: [a burst filled the disk](burst-filled-a-gateways-disk.md), and [the index was counted twice](index-counted-twice.md).
