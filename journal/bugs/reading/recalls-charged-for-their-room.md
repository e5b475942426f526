# A reader with a rate got tiny thinned slots at a few percent of it

## How it showed
A tester of [the turns among recalls](recalls-without-turns.md) found it, on real processes. A client with 100 KB/s read 97 small slots in 20 s, where it had read 1,549 in 7.

## Cause
Its rate was charged for each slot's room in the buffer, which is at least 16 KiB.

## Fix
The rate is charged for the batch, and the paths and framing of k chunks. The room counts only against the budgets of memory.

## Test
`a_tiny_slot_is_charged_what_it_takes_to_download_and_not_its_room_in_memory`, in the port's `recalls.rs`.

## Cost
None.
