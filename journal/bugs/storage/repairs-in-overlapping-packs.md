# A restored archive served its slots up to a hundred times slower

## How it showed
Two testers found it independently, on real processes with budgets of 16 MB. After a validator had restored its archive under load, a page of old slots took 21 s in place of 1.3 with one validator down.
With two down it took 118 s, and readers with a time limit got nowhere.

## Cause
Repairs are appended among new slots, and in any order if clients are reading. A whole segment went into one pack, whose name then spanned from an old slot to the head.
Up to 39 packs lay over each slot. A read fetches all of those, and a peer's request may cost only 16.

## Fix
A segment is cut at its two widest steps between slots. In the testers' two cases at most 4 and 5 packs then lay over a slot, and with two validators down all 4,013 slots were read in 11 s.

## Test
`repairs_that_come_among_new_slots_leave_no_pile_of_packs_over_the_slots_between`, in the store's `whole_log.rs`. Without the fix, 35 packs lie over its slot.

## Cost
A segment with repairs takes up to two more puts. Packs that earlier releases wrote stay as they are, and so stay slow.

## Readers here and there
A third tester showed that two cuts are too few beside eight readers of random old slots. Each such read repairs its one slot, since [recalls take turns](../reading/recalls-without-turns.md). That also slows the restoration.
One run each, on a busy machine:

| | most packs over a slot | until the cue | read with two validators down |
| --- | --- | --- | --- |
| no cut, before those turns | 39 | 12 to 14 s | 882 slots in 66 s |
| a cut at every step of over four slots, before them | 3 | 66 to 79 s | not measured |
| the same, with them | 3 | not within 200 s | not measured |
| two cuts, with them | 40 | 55 to 64 s | 933 slots in 75 s |
| the same again, beside the next run | 48 | 68 to 70 s | 453 slots in 75 s |
| two cuts, and readers repair nothing, as it is now | 5 | 20 s | all 3,870 in 7 s |

So a slot that only readers want is no longer written (R8). It is on the list of losses, and the repair that goes in order comes to it. That repair takes over a reader's recall only when it has come as far.

`readers_of_slots_here_and_there_leave_no_pile_of_packs_in_an_archive_that_is_restored`, in `node/tests/reading/storage.rs`, has 16 packs over a slot without this.
`a_slot_that_only_readers_want_is_left_to_the_repair_that_goes_in_order` fails too. The first replaces a test that made the store repair scattered slots.

A damaged slot that a reader meets first is now downloaded twice. Until its repair, a proof of a slot whose row is lost too comes from a peer.
While the oldest damaged slot cannot be had from anybody, readers no longer repair the later ones.

## Searches for evidence
An independent review found, by reading, that one way to scattered repairs was left. A verified read of an unclean batch searches for its chunks while no checkpoint covers it, and that search still wrote its slot.
It took a liar's batches, a reader of random slots, and fewer than f + 1 validators that sign checkpoints. With enough signers a checkpoint soon covers those slots, and the searches end.

Such a slot is now left to the repair that goes in order too, at the same cost. The two share a budget, so that repair has the first call on any room.
`nor_do_their_searches_for_evidence`, in `node/tests/reading/storage.rs`, had 18 packs over a slot before. `so_is_one_whose_evidence_they_search_for_unless_a_stand_in_needs_it` holds who writes what.

A search for a stand-in still writes its slot. No client can ask for one, and they go through the lost chunks oldest first, 64 at a time.
