# An untested thin lane stopped a large firm

**Who found it.** Runs of `iso-128` and of a giant firm on 128 machines, made by a model.

**How it showed.** One account with 32,000 payments of 2 KB a second fell 9 s behind, and the largest firm of `iso-128` needed a minute to work off its start.

**The cause.** A lane that nothing had tested stated 200 Mbps, and got 4 MB at once. All later batches were parked behind that, and 32 unanswered batches held only 1.4 s of the load. The gateway's driver was short of processor time too.

**The fix.** [Batches are sized by timed uploads, and 64 may be unanswered](../../decisions/gateway/batches-sized-by-their-lanes.md).

**What it cost.** About 2% more batches and 6% more lanes in the model's `iso-128`. The chain's running time stands still while over 32 batches are unanswered.

**The tests.** `one_account_brings_750_mbps_of_long_payments`, whose story had a p99 of 8.2 s before, and `no_time_before_a_batchs_answer_ages_it_however_many_are_unanswered`.
