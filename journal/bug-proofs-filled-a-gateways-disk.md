# The proofs of single payments filled a small gateway's disk

## How it showed

A tester found it on real processes, while trying to break [the fix for bursts](bug-burst-filled-a-gateways-disk.md). `--disk-mb 64` on a disk of 80 MB took 2,000 single payments a second, and two validators
paused for 8 s. Afterwards the outbox halted, answered no known key, and did not start again until the disk was grown. No key was lost or paid twice. Earlier releases did the same.

## Cause

Room was reserved for a payment's second copy, but not for its proof. Payments that are sent one by one get a proof each, of 2 to 4 KB in that case. And a settlement was written whether it had room or not.

## Fix

- 16 KiB are reserved for the proof of each pending request. That is no bound: a proof has the lengths of all earlier transactions of its batch, which is up to 3 MB from an honest validator (a million of one byte, in 4 MB) and 6 MB from a liar. To reserve that would allow the defaults under 2,000 pending requests.
- So a settlement that passes the budget must also leave the disk room for a segment of `pending/`, which is what a start and forgetting need. If it would not, keys that are past `--keep-hours` are forgotten.
  If there are none, it waits, and the gateway logs a warning. Known keys are answered meanwhile, and a restart works.
- One request may pass the budget by a 16th, and no longer by an eighth. The rest is that segment's.
- Only the new keys of a request need room, and it is made after all its keys are looked up. Before, a large retry with one new key made the outbox forget old keys for nothing. An independent review found that by reading.

## Test

In `crates/gateway/tests/outbox/bursts.rs`, with real page proofs at 4 and 128 validators. Each of these fails without the fix:
`single_payments_are_all_settled_at_once_though_each_has_a_proof_of_its_own`, `a_settlement_that_finds_no_room_waits_until_keys_are_old_enough_and_halts_nothing` and `the_known_keys_of_a_request_need_no_room`.
An older test there wanted 500 single payments pending in the last megabyte, which was this bug. They are now taken in turns, of at least 35.
The tester's cases run without a halt or a wait. The courier's wait has no test of its own, since that takes a small file system. It was tried on those cases, with a build that reserves nothing.

## Cost

On a disk with just a quarter more, only about 60 requests can be pending for each megabyte of the budget that is free, and keys that are past `--keep-hours` are forgotten sooner to free it.
A request that is too large for the rest of the budget is taken one payment at a time, each with its own reserve, which is [far slower](../docs/results/fixes.md).
A disk is spared all this only as far as it has 16 KiB for each pending request beyond that quarter. No format changes.

## What a second look found

A tester attacked this fix on real processes, and found three things.

- **Requests that waited for `--pending-mb` slowed the whole gateway,** on any disk: 24 large ones took 8 to 9 s, and about 3 s before. All their keys were looked up at every try. Now the first new key ends a try, as it used to
  (`a_request_that_must_wait_for_memory_is_looked_up_no_further_than_its_first_new_key`). A request that waits for the disk is still looked up whole.
- **`settled_total` counted a settlement that waited,** and again if the courier started anew. Now it is counted when the outbox takes it (`a_settlement_is_counted_only_once_it_has_room`).
- **Honest proofs outgrow the reserve.** While another client loaded 100,000 lines of 200 bytes, single payments took about 30 KB each. With `--disk-mb 64` on 80 MB and 51 MB used, some 250 that were in the log stayed `pending`.

The last is open. Such payments wait until old keys can be forgotten or the disk is grown (`single_payments_beside_a_bulk_load_need_not_wait`, and `no_proof_is_so_large_that_its_payment_must_wait` for far larger proofs).
A reserve of 32 KiB was tried, once, in a test build on a busy machine. Nothing waited in that case then, but with no room to spare, and 50,000 payments in one request near the budget took 67 s.
A reserve that follows recent proofs would come too late, since the payments are accepted before the first large proof arrives. What could end it is to ask for a compact receipt when a settlement finds no room.
