# A gap in a pack slowed restoring

**Found by** an independent test of the core, on real processes.

**How it showed.** A new disk took 68 s for 3,700 slots, against 6 s, and the validator that served it spent 25 s of its processor, against 0.4 s. That validator had been down for a while, so one of its packs had a long gap.

**Cause.** For each slot that a pack spans and lacks, a read asks whether the pack has lost it. That decoded every frame, and looked up the block of each.

**Fix.** A read decodes only the frame that it is after, and holds the numbers of the others against the pack's name. Only if the name does not fit is the whole pack checked, as the scrub always does.
Keeping a verdict with the cached pack was the other option. But a verdict changes as blocks arrive, and would need its own rule for when to forget it.

**Test.** `a_request_for_a_gap_in_a_pack_reads_no_block_of_its_other_slots`. One request took 155 reads of the disk before.
