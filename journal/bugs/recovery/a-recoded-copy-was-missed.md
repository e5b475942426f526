# An old disk missed the copy of its batch after the number of seats had changed

**Found by** reading, while [the first fix](an-old-disk-logged-its-batches-again.md) was made, and shown in the simulator.

**How it showed.** A backup had an accepted batch. A charter added a seat, so the batch was sealed again and saved. The backup was put back, and logged its transactions a second time.

**Cause.** The owner looked for its batch's root, which is that of the chunks. Another number of seats gives the same bytes another root.

**Fix.** The owner compares each unknown batch of its lane with the root that its own bytes get in that block's code. It then tells its port of the new root, as when it seals a batch again.

**Cost.** While it searches a lost history, it codes each accepted batch at most once for each change of size. Nothing changes for a disk that has forgotten nothing.

**Test.** `an_old_disk_does_not_log_again_what_its_lost_history_has_sealed_for_more_seats`, which also lags by 300 blocks, shrinks again, and leaves.
