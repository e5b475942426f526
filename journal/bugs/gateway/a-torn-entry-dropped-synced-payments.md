# A torn entry of the journal dropped payments that were synced

**Found by** an independent review of [the journal of changes](../../decisions/gateway/a-journal-of-changes.md),
run by a model, on real processes. No release had it.

## How it showed

In an outage, five payments were called pending. Other keys were then paid and cancelled, and a power
cut lost one page that had not been synced. After the restart all five were unknown.

## Cause

After a lost entry that had changes, no earlier key is believed. That was meant for damage. But a power
cut can tear an unsynced entry and leave a later one whole, which looks the same. A torn entry that had
postponed keys would have cost those in the same way.

## Fix

An entry with changes or postponed keys is synced before the next one is written. So only damage can
leave a whole entry behind a lost one of that kind. It costs one sync for each such round. A `DELETE`
needed that before its answer anyway, and a round that only takes and settles keys in order has none.

The same review saw by reading that one round can now postpone a key twice, and that its waiting request
followed only the first step, and so was told that the key was withdrawn. It now follows both
(`a_waiter_follows_a_key_that_one_round_postpones_twice`).

## Test

`a_power_cut_costs_no_synced_key_whatever_is_cancelled_behind_it` in `crates/gateway/tests/folder/lists.rs`.
