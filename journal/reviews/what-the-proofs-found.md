# What writing the proofs found

Release 0.1 argued its liveness in four lines, and had passed 100,000 random histories. When the
argument was written out as lemmas ([proofs.md](../../docs/internals/proofs.md)), three steps did not go
through. Each became a story that failed, in `crates/sim/tests/stories/liveness.rs`. None of them could give
a wrong answer. All of them could keep a transaction out of the log for good.

**A censor could not be stopped.** A validator that sees a certificate left out leaves all leader views. But
it did that when it was next polled, and a proposal can open its own view, because it carries the
view-change certificate. So a liar that named itself leader of both views, and gathered the view changes
first, got its lock votes in view 1 before anybody had left. Its lock then dictated its cut to the
asynchronous views. At n = 4, 500 blocks in a row left a payment out. A validator now leaves such a view in
the same step in which it enters it (rule V3).

**A view could be kept from ever deciding.** The coin is released once somebody has seen q commit
certificates. With f liars releasing their shares early, very few honest validators need hold the winner's.
A validator dropped all of a view when it entered the next, so a scheduler only had to show those few the
next view before the coin, every time. They now keep the view's election, and take the coin from a late view
change (rule A6). The other way out was to release a share only on seeing q certificates oneself. It was not
built: it would make every coin wait for the slowest of q validators.

**A lost certificate was not sent again** unless blocks stopped. While other lanes kept the blocks coming, a
validator that had dropped a slow owner's certificate never got it back. The owner now repeats its
certificates whenever its *own* lane has not moved for two seconds (rule L6).

A fourth step holds only with a caveat. Catching up and downloading give up on a request after a timeout, and
one of those timeouts had a ceiling of 8 s. It now grows without one. Delays that themselves grow without end
could still outrun it, and the guarantees say so.

**Why the simulator missed them.** Its random faults end, and then it checks that the cluster converges. A
schedule that must be kept up *for ever* to do harm passes that check. Such bugs are found by proofs, and
kept away by stories.
