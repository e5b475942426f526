# Attacking agreement

**The problem.** [Early tips](../decisions/agreement/early-tips.md) and [new rules for leaders](../decisions/agreement/a-cascade-of-leaders.md) had changed agreement in many places.
A reader who wrote none of it played the liars, against 0086b57. That was by reading and in the simulator, with no run on machines.

## What held

We found no way to break safety. These were followed through the code, next to Lemmas 7 to 16:

- *An early tip that never gets a certificate.* Each honest lock voter has its chunk of every batch down to its own ordered tip, and its
  vote leaves only after that chunk is durable. So k chunks exist, and k voters have charged the batch to its quota.
- *An owner that forks its lane.* Voters vouch along parent digests, and a block takes the same path. A chunk is void only when the ordered tip has passed it.
- *Fences, old disks and lost chunks.* Vouching by one's own vote is step 4 of Lemma 14, which a lying proposer could always bring about.
- *A locked early proposal in an asynchronous view.* It is dictated, so nobody needs its certificates. Fresh cuts after view 0 have no early tips.
- *Withdrawals, upheld complaints, view changes to one leader.* They decide only when a validator stops and whom it tells. It still stops durably first.

## What broke

All five cost only time. d6d07b6 mends them, and each has a test that failed before.

**1. Honest leaders handed the lead back to liars.** This is what the liars of `liars-128` gained most from. They withhold their votes, so an honest leader needs
the farthest honest validator, and they report each other as near. So 5 s after every failure some liar that was not banned seemed best. A leader now names only
a signer of its own last commit certificate (V4).

| 70 s of lies: p50 and p99 in ms | before | with that rule |
| --- | --- | --- |
| n = 128, the three kinds of `liars-128`, one run | 1,906 and 4,447 | 1,209 and 3,976 |
| its blocks that liars proposed | 145 of 328 | 56 of 457, all before the first failure |
| n = 28, the same kinds, three runs | 1,342 to 1,605, and 2,447 to 2,631 | 710 to 736, and 2,315 to 2,605 |
| n = 28, `hide-decision`, three runs | 1,026 to 1,157, and 3,078 to 3,421 | 763 to 1,026, and 2,289 to 2,763 |

The simulator had the lab's four regions, no limit on links or processors, and no leeches or replays. The price is that a leader from the rotation
leads 2W blocks of a term instead of W. We have not measured that on a good day.

**2. A leader could starve f validators.** It sends them no proposals and no decisions, and liars answer none of their requests. They are too few to
depose it. They fetched one cut at a time, with a wait that doubled whenever they had drawn a liar. At n = 28 the worst one's p99 was 3.4, 11.6 and 12.1 s in three runs. Now
they ask for whole decisions at once (O4), and it is 2.1 to 2.3 s. A single broken link to the leader had the same effect in small: 2.0 s, and now 0.9.

**3. One liar could make an honest leader overdue.** It shows two certificates to everybody else, and the leader a false claim for the second. The leader does not verify a claim
above a gap, and dropped the forwarded certificate as known. The next forwarding came at 2T, when the lane is overdue.

**4. A voter could wait for 1.5 s.** The leader does not answer a question about early tips alone. If those came and the voter then found a fork or a gap in
another lane, it did not ask again until the proposal was repeated.

**5. A peer could set an owner's timer.** Further offers waited for the slowest peer that had been asked, by a round trip that a liar can stretch to 5 s. Such a
peer is asked whenever it is on trial. The wait is now bounded by the quorum's round trip (D2).

## Dropped on paper

- *Keep the lead for ever longer after each failure.* A slow leader never fails, so one hand-over is enough for it. And a far leader would stay long after the lies had ended.
- *Hand over only if more than f seem better.* A quarter of the validators are best placed, so the second-best region would keep the lead on a good day.
- *After a withdrawal, ban the lane and not all early tips.* Each of f liars could then force its own withdrawals, one every few seconds.

## What is left

- Liars that do vote for an honest leader can still win the lead by their reports. They cannot be told from well-placed validators until they lead. And a slow
  leader that has the lead keeps it to the end of its term. The bound of 2T is all that holds them.
- After repeated withdrawals, early tips can stay off for up to 640 s. A spoiler behaves well while they are off, so nothing shows that it has stopped.
  **That misses the aim of being back to normal in 10 s**, by what early tips gain.
- A validator that refuses alone (V3) can still stall a bare quorum. The others' timers run meanwhile, so 5T + R holds.
- The wait of a validator that is left out depends on random draws, and has no fixed bound.
- Every validator forwards a certificate that the leader lacks, so liars can have it sent 85 copies of each of theirs at n = 128. We did not measure that.

## The tests that had been changed

| test | finding |
| --- | --- |
| `a_validator_joins_the_complaint…`, `a_validator_whose_timer_runs_out…` | The next leader was the validator itself, so no view change could be seen at once, and "it has not left" could not fail. They follow another leader now, and the first has its old assertion back. |
| `replaying_works_with_real_keys…` | A bound in time is right, since the liar forges at its own pace. But the test wanted three validators to ignore it at one moment, which was luck, and failed after these changes. Now each must catch it, and none may ever ignore anybody else. |
| `a_liar_that_leads_well…` | As strict as before, with a term twice as long. |
| `a_prompt_lane_that_is_suddenly_late…`, `a_validator_that_is_overdue_too…` | Each fails without its rule. |
