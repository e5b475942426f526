# A leaver's damaged note saved a transaction twice

**Found by** an independent test of copies and notes in 0.4.0, run by a model.

**How it showed.** A member stalled with a piece, and the leaver restarted with one flipped bit in `leased`. It gave the piece to a second member at once, and the log had it twice. Another bit made it wait for 2^39 blocks.

**Cause.** The note had no checksum, and what did not decode counted as no lease.

**Fix.** A note holds two copies, each behind its hash, so one damaged place costs nothing. If both are damaged, the leaver first waits out a lease of 2,048 blocks. No real lease is longer before 5 (f + 1) have failed. A member's note `leaver-ID` has the same form. Notes of earlier releases are still read.

A missing note still counts as no lease. It is durable before any lease is given, so only a deletion or an older backup removes it, and waiting would cost every leaver 128 blocks.

**Cost.** An earlier release takes a new note for none, but it does not open the folder.

**Test.** `no_flipped_bit_changes_a_note_and_two_never_give_another`.
