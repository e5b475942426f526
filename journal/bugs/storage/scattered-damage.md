# Scattered damage was repaired at one run of slots a second

## How it showed
An independent review flipped one bit in every other file of a validator. Some 300 runs of one slot were damaged, and with idle links
it took about two minutes to be a full member again, where G10's check allows 90 s. No data was lost. With 60 flips in an archive it took 60 s.

## Cause
The retriever recalled only the first run of damaged slots, and only at its inspection, once a second.

## Fix
The end of a repair makes it look for the next run at once (R8). Between two inspections it only moves forward through the log.
So a slot whose repair fails, or is undone at once, is still tried about once a second, even if two such slots take turns at the head of the list.
A liar cannot end a repair, since only a verdict leads to one.

Other work was read for the same fault. Lost blocks (R7) and the stores' maintenance go on at once after each piece. Stand-ins (S7) are asked for 64 at each inspection.

Runs are still repaired one after another, so each costs a fetch from peers and a write, and one that cannot be repaired holds up those behind it.

## Test
`protocol/tests/protocol/repairs.rs`: 100 runs are repaired within a second, where one was before, and repairs that fail or undo each other do not spin.
The 60 flips are now repaired in 3 s.
