# A restored archive served its slots up to a hundred times slower

## How it showed
Two testers found it independently, on real processes with budgets of 16 MB. After a validator had restored its archive under load, a page of old slots took 21 s in place of 1.3 with one validator down.
With two down it took 118 s, and readers with a time limit got nowhere.

## Cause
Repairs are appended among new slots, and in any order if clients are reading. A whole segment went into one pack, whose name then spanned from an old slot to the head.
Up to 39 packs lay over each slot. A read fetches all of those, and a peer's request may cost only 16.

## Fix
A segment is cut at its two widest steps between slots. In the testers' two cases at most 4 and 5 packs then lay over a slot, and with two validators down all 4,013 slots were read in 11 s.

A first fix cut at every step of over four slots. That made five times as many packs, and in one run on a busy machine the restoring took over 90 s, where it had taken 4 to 10.

## Test
`repairs_that_come_among_new_slots_leave_no_pile_of_packs_over_the_slots_between`, in the store's `whole_log.rs`. Without the fix, 35 packs lie over its slot.

## Cost
A segment with repairs takes up to two more puts. Packs that earlier releases wrote stay as they are, and so stay slow.
