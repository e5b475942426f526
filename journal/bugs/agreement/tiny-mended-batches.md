# A tiny mended batch costs far more than its size (partly open)

## How it showed
At n = 128, a mended batch of 4 bytes cost a reader 38 KB of download and 23 KB of disk, against 133 and 263 bytes for a clean one. Its lane's quota of bytes was charged 4.

## Cause
A chunk has at least 64 bytes and a path of 224, and an unclean batch takes k of them twice, the second time with more paths.

## Fix
The quota now covers it: a lane gets no more batches a second than its rate of bytes would pay for if all were unclean, and at least one (L7). That holds for every lane, since
a voter cannot tell, and liars can keep most validators from ever holding a proof against them. Verdicts are untouched. A lane with one batch a second also refused submissions
that came just after a batch, since they waited too long (D5). They may now wait for the next.
An independent review found that such a lane then saved nothing for 43 s after a stall of 200 s, since voters charged its whole backlog at once. So did, for 45 s after a stall of 60 s, a lane that used its 25 KB/s.
An owner now stops sealing when 10 s of any of its rates are unordered (D4).

**The cost of one such batch stays.** Its verdict depends on all k data chunks with their padding, which the liar chooses: 2,816 bytes at n = 128 that nothing compresses.
So whoever judges it from k chunks, as F6 has it, cannot stay within ten times the cost of a clean one. That is no proof about other protocols. Calling such a batch invalid would make page receipts false. Sending every voter the whole batch would
keep it out of the log, but only at that size: by arithmetic, batches up to about 5 KB would have to travel whole to all 127 peers.

## Test
`a_liars_tiny_unclean_batches_take_no_more_of_a_readers_disk_than_its_quota_of_bytes`, `an_owner_whose_bytes_cover_few_batches_…` and `a_lane_with_one_batch_a_second_…` in the simulator's `quotas.rs`.
`a_tiny_mended_batch_costs_a_reader_a_few_times_as_much_as_a_clean_one` is still expected to fail.

## Cost
A lane with under 237 KB/s at n = 128 gets fewer than five batches a second, so its transactions wait up to a second longer. The default quotas are not affected at any size.
