# A shard that was behind its bucket showed no gap, and passed `fsck`

**Found by** an independent test of [the list of gaps](../../decisions/storage/one-list-of-gaps.md), run by a model.

**How it showed.** A shard's bucket took 200 KB a second and never failed. 35 s after the last transaction all was clean, and an offline
read lacked 147 of 223 transactions. A shard that was stopped a second after a repair also passed, with a hole at an old slot.

**Cause.** Only a mirror looked for overdue copies. A shard opened a gap when a put failed, and left a repaired slot to its coordinator,
which stops counting it once it is on the shard's disk.

**Fix.** A shard looks for overdue copies too, on a thread that never waits for its bucket. A slot that is older than those it had 15 to 30 s ago is a gap as soon as it is stored.

**Cost.** One more thread. The count of overdue slots includes those of other shards between them, since the list holds runs.

**Test.** `a_shards_slot_is_a_gap_once_its_copy_is_overdue_and_a_repaired_one_at_once`.
