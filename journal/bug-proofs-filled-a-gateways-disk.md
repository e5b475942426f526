# The proofs of single payments filled a small gateway's disk

## How it showed

A tester found it on real processes, while trying to break [the fix for bursts](bug-burst-filled-a-gateways-disk.md). `--disk-mb 64` on a disk of 80 MB took 2,000 single payments a second, and two validators
paused for 8 s. Afterwards the outbox halted, answered no known key, and did not start again until the disk was grown. No key was lost or paid twice. Earlier releases did the same.

## Cause

Room was reserved for a payment's second copy, but not for its proof. Payments that are sent one by one get a proof each, of 2 to 4 KB in that case. And a settlement was written whether it had room or not.

## Fix

- 16 KiB are reserved for the proof of each pending request. That is no bound: a proof has the lengths of all earlier transactions of its batch, which a liar can make 6 MB. To reserve that would allow the defaults under 2,000 pending requests.
- So a settlement that passes the budget must also leave the disk room for a segment of `pending/`, which is what a start and forgetting need. If it would not, keys that are past `--keep-hours` are forgotten.
  If there are none, it waits, and the gateway logs a warning. Known keys are answered meanwhile, and a restart works.
- One request may pass the budget by a 16th, and no longer by an eighth. The rest is that segment's.
- Only the new keys of a request need room, and it is made after all its keys are looked up. Before, a large retry with one new key made the outbox forget old keys for nothing. An independent review found that by reading.

## Test

In `crates/gateway/tests/outbox/bursts.rs`, with real page proofs at 4 and 128 validators. Each of these fails without the fix:
`single_payments_are_all_settled_at_once_though_each_has_a_proof_of_its_own`, `a_settlement_that_finds_no_room_waits_until_keys_are_old_enough_and_halts_nothing` and `the_known_keys_of_a_request_need_no_room`.
An older test there wanted 500 single payments pending in the last megabyte, which was this bug. They are now taken in turns.
The tester's cases run without a halt or a wait. The courier's wait has no test of its own, since that takes a small file system. It was tried on those cases, with a build that reserves nothing.

## Cost

On a disk with just a quarter more, only about 60 requests can be pending for each megabyte of the budget that is free, and keys that are past `--keep-hours` are forgotten sooner to free it. A roomy disk sees no change.
If proofs are far larger than reserved and use up that quarter too, payments stay pending until old keys can be forgotten or the disk is grown. That is a known issue
(`no_proof_is_so_large_that_its_payment_must_wait`). No format changes.
