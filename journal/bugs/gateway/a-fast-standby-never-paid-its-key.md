# A standby with a fast clock never paid its pending key, and kept taking the chain

**Found by** a review of the timestamps, and then an independent record of all promises, both run by models.

**How it showed.** A standby whose clock was 20 s ahead had one pending payment beside a busy gateway. After 100 s it was still pending, and the busy gateway kept refusing payments.

**Cause.** Carriers drop a batch that is over 5 s ahead, and name their clocks. The gateway forgot those reports whenever the chain grew, and had no use for them but a refusal.

**Fix.** The reports are kept until a proven block is within 5 s of the gateway's clock. Meanwhile it signs the time of f + 1 carriers, but never less than its own clock showed when it took its newest pending key, which the journal now notes. It does not take over before the carriers have reached that time. So a key from before the clock leapt is paid at once, and any other as late as the clock is ahead.

**A wrong guess.** The first fix signed the time of 2f + 1 carriers with no such floor, since one of those has a right clock. The simulator broke G16 with it in 5 of 48 histories: entries were dated from 3 ms to 61 s before they were sent. A report is old when it arrives, and G16 holds even if all validators are late.

**Cost.** Each entry of the journal has 6 more bytes. While its clock is ahead, a gateway has a barrier ordered every 5 s, in case it was the validators that were wrong.

**Test.** `a_copy_whose_clock_is_ahead_stops_taking_the_chain_from_a_busy_one`, `a_key_from_before_a_leap_of_the_clock_is_paid_at_once_and_is_not_dated_before_it_was_taken` and `a_key_that_a_fast_clock_has_taken_is_paid_beside_a_busy_copy_once_that_time_has_come`.
