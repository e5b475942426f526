# The proofs of single payments filled a small gateway's disk

## How it showed

A tester found it on real processes, while trying to break [the fix for bursts](burst-filled-a-gateways-disk.md). `--disk-mb 64` on a disk of 80 MB took 2,000 single payments a second, and two validators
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
A request that is too large for the rest of the budget is taken one payment at a time, each with its own reserve, which is [far slower](../../measurements/costs-of-the-bug-fixes.md).
A disk is spared all this only as far as it has 16 KiB for each pending request beyond that quarter. No format changes.

## What a second look found

A tester attacked this fix on real processes, and found three things.

- **Requests that waited for `--pending-mb` slowed the whole gateway,** on any disk: 24 large ones took 8 to 9 s, and about 3 s before. All their keys were looked up at every try. Now the first new key ends a try, as it used to
  (`a_request_that_must_wait_for_memory_is_looked_up_no_further_than_its_first_new_key`). A request that waits for the disk is still looked up whole.
- **`settled_total` counted a settlement that waited,** and again if the courier started anew. Now it is counted when the outbox takes it (`a_settlement_is_counted_only_once_it_has_room`).
- **Honest proofs outgrow the reserve.** While another client loaded 100,000 lines of 200 bytes, single payments took about 30 KB each. With `--disk-mb 64` on 80 MB and 51 MB used, some 250 that were in the log stayed `pending`.

For the last, a reserve of 32 KiB was tried, once, in a test build on a busy machine. Nothing waited in that case then, but with no room to spare, and 50,000 payments in one request near the budget took 67 s.
A reserve that follows recent proofs would come too late, since the payments are accepted before the first large proof arrives.

## Compact proofs

A compact proof has two Merkle paths and the acks, so it fits the reserve whatever the batch holds. The gateway now keeps one in place of a page proof that is larger than its own reserve and would
leave too little for the reserves of all else that is pending (`Outbox::needs_compact_proof`). To wait until the disk has no room would be too late, since then a compact proof has none either.

Validators need no change, and a liar cannot foil it. A verified read of any topic proves the slot's leaf under a checkpoint, and the slot's batch gives the paths (`Client::compact_slot`).
The position stays the same. The proof is changed before anything is written or answered, so no answer changes, and after a crash the payment is just pending.

Neighbours share a compact proof as they do a page proof, or a request of a hundred payments would again outgrow its reserve. An earlier release would cut false receipts from such a record, so the outbox has format 5.

The cost, only on a disk that is that full: the gateway downloads those batches, and their payments wait until f + 1 validators have.

On real processes and a disk of 80 MB, `payments_whose_page_proofs_would_fill_the_disk_are_saved_with_compact_ones` verifies every receipt, also after a restart, and fails without the fix.
`single_payments_beside_a_bulk_load_need_not_wait` and `no_proof_is_so_large_that_its_payment_must_wait` try the outbox's rule, and `it_keeps_its_keys_and_its_home_and_only_its_format_is_raised` the upgrade.

## One such wait held up all

An independent test found this on real processes, with one validator that downloads. Of 293 payments that stayed `pending`, only 50 needed a compact proof. The courier asked for the first of those again and again, and never went past it.

Now it sets such a settlement aside (`large_proofs.rs`), and goes on with the next. What is aside stays pending and keeps its reserve, so the others cannot take the room for its compact proof.
One task asks for the compact proofs, a slot at a time. Another offers the rest again every second with their page proofs, since those that went ahead may have left room. Nothing of this is on the disk: after a crash those payments are sent again.

The cost is up to 64 MiB of memory. When that is used up, all settlements wait as before. `payments_whose_proofs_fit_do_not_wait_for_a_compact_proof_of_another` fails without the fix.

## What is left

A payment whose page proof has no room still waits while fewer than f + 1 validators download the log, although one is promised to be enough. Fewer cannot sign a checkpoint, and to write the page proof all the same
would take the room of others, who would then wait for a larger disk however many download. `one_validator_s_download_is_enough_for_those_whose_proofs_do_not_fit` is expected to fail, after it has shown that growing the disk ends the wait.

One proof is reserved for each request, since an honest validator keeps its payments side by side. A liar can scatter them, and then each needs a compact proof of its own, of 1 to 4 KB where 256 bytes are reserved.
Thousands of those can still use up a small disk. They then wait until old keys can be forgotten or the disk is grown (`nor_need_those_of_a_large_request_that_a_liar_has_scattered`, which is expected to fail).
To reserve that much for each payment would slow large requests near the budget several times over, by arithmetic, with no liar about.
