# A limited read pointed past a slot that it had cut short

**Found by** an independent test, as a lead that it had no time for.

**How it showed.** A Rust read from 1.3 with a limit of 4 ended at 3.1, and its page had the slot 4 as `next`. Whoever went on from there never saw 3.2.

**Cause.** `Reader::take_new` gave out its own place, which counts whole slots.

**Fix.** `next` is the slot that was cut short. That alone would trade the gap for repeats, and would make no progress in a slot that is larger than the limit, so `Page::next_position` has the index too.

**Test.** `limited_reads_that_each_go_on_from_the_last_give_the_log_once`. `a_read_starts_and_stops_inside_slots_and_asks_for_no_more_than_it_needs` had pinned the wrong slot, and now fails without the fix.
