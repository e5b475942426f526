# One flipped bit in the journal dropped a pending payment

**Found by** our own design notes, which had accepted it. An independent test, run by a model, then
showed it on real processes of 0.4.0.

## How it showed

A gateway called a payment pending and was killed. One bit of its journal flipped. It started, was
ready, and never paid. If the bit was in a record's head, all later entries of that file were lost too.

## Cause

The journal shared its frames with files whose content the log can supply again. Those only detect
damage. A pending payment is in no other place.

## Fix

Each entry has its head twice, and the XOR of its body's 16 pieces. Damage within one head or one piece
is repaired when the journal is read, and the gateway warns.
[The decision](../../decisions/gateway/a-journal-of-changes.md) has the other options.

It costs a sixteenth more bytes in the journal, 12 bytes an entry, and no further sync. A lost sector or
file still costs its pending payments, which are then paid when they are retried.

## Tests

`no_flipped_bit_in_the_journal_costs_a_payment_or_a_cancellation` flips every bit of a journal in turn.
`no_damage_in_the_journal_revives_a_payment` and `no_damage_in_the_journal_leaves_a_gap_in_a_list` do
more damage than parity repairs. All are in `crates/gateway/tests/folder/lists.rs`.
