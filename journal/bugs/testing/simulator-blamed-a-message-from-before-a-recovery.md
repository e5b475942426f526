# The simulator blamed a validator for a message from before its recovery

**Found by** seed 902101210 of the histories with wrong clocks.

**How it showed.** A validator without a witness was rolled back, and voted until a peer showed it a later stamp. The audit then saw it send a `NewView` in an instance that it had forgotten, against rule K4.

**Cause.** The audit was at fault. It asked the orderer for its state when a sync ended, and took "recovering, and no step waits for the disk" to mean that all which followed was said in recovery.
But the orderer had had input since its last step: first one that made it repeat its messages to a peer, and then the stamp. Those messages were still inside it, and left with the next step.
They cannot have been made after the stamp, since `resend_to` repeats nothing without a horizon. They are no worse than the votes that had left a millisecond earlier.

**Fix.** The audit goes by the state as of the last step. It begins to hold a validator to K4 as soon as the step in which it learned of its loss is durable.

**Test.** The seed passes, and has the same history up to that message. No test pins it, since any change of timing gives it another. With K4 broken on purpose (the instances reopen at once after a recovery), the audit still fails ordinary seeds.
