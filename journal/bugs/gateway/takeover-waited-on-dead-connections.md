# A takeover waited for ever on dead connections

**Found by** the simulator, with `replay 248 --payers`, once other fixes had changed that history.

**How it showed.** A gateway was resumed from a snapshot while its takeover was at three validators of four. Those connections were dead without a word, and the fourth validator was down. Its keys stayed pending.

**Cause.** The oldest stream of a takeover was renewed only while there was one to every validator, or as many as were wanted. One that refuses connections kept the count short for good.

**Fix.** The oldest is also renewed if no further validator could be had.

**Test.** `histories_in_which_gateways_pay_keep_every_promise`, which has that seed.
