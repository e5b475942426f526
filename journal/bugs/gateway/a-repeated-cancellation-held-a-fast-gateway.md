# A repeated cancellation kept a fast gateway's keys pending

**Found by** an independent test of the fix for gateways with fast clocks, run by a model. No release has that fix.

**How it showed.** A standby whose clock was 20 s ahead had two pending keys. The application cancelled one, got 503, and retried each second. After 71 s neither key had an outcome.

**Cause.** Such a gateway waits until the validators have reached the time at which it last took or cancelled a key. Every retry moved that time on.

**Fix.** Only a cancellation that changes something moves it.

**Cost.** None.

**Test.** `repeating_a_cancellation_does_not_put_off_the_keys_of_a_fast_clock`.
