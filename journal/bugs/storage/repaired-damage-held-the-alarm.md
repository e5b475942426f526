# Repaired damage held the alarm on, and a shard never showed any

**Found by** an independent test of copies, run by a model.

**How it showed.** Two minutes after a mirror had repaired one bit, `tidelog_alarm` was still 1, so the outage of its bucket
raised no new alert. A shard's damage showed only in its log.

**Cause.** The gauge stood for any note, and the note of damage stays until a restart. Shards built their notes by code of their own.

**Fix.** One function describes the stores of every role. The note stays, but is no warning. Damage has a counter and an alert of its own.

**Cost.** Operators must load the new alerts, or damage raises none once it is repaired.

**Test.** `damage_that_was_met_is_named_and_counted_and_is_no_warning`.
