# A batch from before a lowered quota held its lane (partly open)

## How it showed
[An earlier review](../../reviews/attacking-the-speed-changes.md) reasoned that a batch which was accepted under a high quota, and gets its votes under a low one, stops its lane for 200 s. The simulator shows it.

## Cause
Voters charged the whole batch to the new rates, and the next one waited until it was paid for, however small it was.

## Fix
Debt in blocks already stopped no lane: a batch gets its vote once half the rate has paid for it in advance. That now holds for debt in votes too (L7), if it would stop the lane for over 2 s.
Such a batch repays as much as it adds. So a liar is never further ahead than the burst and one batch, as before.
Our first version had no such threshold. It changed what happens at every small overdraft, and failed `an_offer_beyond_the_rate_waits_for_its_vote`.

We had first looked for a way to forgive the batch, which would give the same to the liar for whom the quota was lowered. Nor can the owner seal it again in parts, since its clients were told a root and an index.

## Test
`a_batch_from_before_a_quota_was_lowered_does_not_hold_up_the_next` and `a_large_batch_that_gets_its_votes_under_a_lowered_quota_leaves_its_lane_half_the_new_rates` both failed without the fix.
`no_mix_of_sizes_gets_further_ahead_at_one_voter_than_the_burst_and_a_batch` guards the bound on liars.

## What is left
A second large batch must still be paid for before it gets its votes, and holds up those behind it. No voter can tell it from a liar's, so to let it pass would lift the quota.
`two_batches_from_before_a_quota_was_lowered_do_not_hold_up_the_lane` is expected to fail.

The mesh also charges the first batch's chunks to the new rate (M5), which the simulator leaves out. By arithmetic, one of 12 MB then delays the next by up to about 30 s, with the default `batches_per_s` and at most 128 validators.

## Cost
A lane that uses its half takes twice as long to get its whole rates back.

## Why that stays
We tried again to find a rule. The expected failure asks a voter that has just started to pass 40,000 transactions within 20 s, at a quota of 100 a second. The test of the bound on liars forbids it to get more than 20,200 ahead.
Both give the voter the same inputs, so no rule passes both. The wait is not for good: it is twice the time that the new quota takes for that batch.
