# Time: bugs

Each page says how the bug showed, its cause, the fix and the test. A later [decision](../../decisions/time/README.md) may have replaced the fix.
The bugs that are open today are in [KNOWN-ISSUES.md](../../../KNOWN-ISSUES.md).

- [A busy peer's questions about clocks got no answers](clock-questions-shared-a-budget.md)
- [A clock that had swung back could leap by half an hour](a-clock-that-swung-back-could-leap.md)
- [A clock that leapt to and fro paused saving at every leap](flapping-clock-paused-saving.md)
- [A fast clock took transactions when its peers booted](booting-peers-freed-a-fast-clock.md)
- [A founder without a block vouched for any clock](a-founder-without-a-block-vouched-for-any-clock.md)
- [A founder's fast clock held up its lane until it was corrected](a-founders-fast-clock-held-up-its-lane.md)
- [A founding never saved if over f clocks were set in its first seconds](a-founding-stopped-when-clocks-were-set.md)
- [A halted validator claimed to have taken a confirmation of its clock](a-halted-validator-took-a-confirmation.md)
- [A hung disk used up the voters' wait for the time](a-hung-disk-used-up-the-wait-for-time.md)
- [A late clock that kept stepping stopped all saving](a-stepping-late-clock-stopped-saving.md)
- [A late correction of a clock was doubted for minutes, though peers knew better](late-correction-was-doubted-for-minutes.md)
- [A leader that doubted its clock left its view alone](a-doubting-leader-left-its-view-alone.md)
- [A needed clock that was seconds late paused saving in each minute](slightly-late-clock-paused-saving.md)
- [A new cluster believed any clock at once](founded-on-wrong-clocks.md)
- [A payment after a stall was backdated](a-payment-backdated-by-a-stall.md)
- [A peer that died after a boot kept a fast clock from being outvoted](a-dead-peer-shielded-a-fast-clock.md)
- [A read of a finished period ended early](finished-period-ends-early.md)
- [A short outage of the witness ended the doubt about a clock](a-failed-write-ended-a-doubt.md)
- [A short stall soon after the voters had given up backdated entries](short-stall-after-giving-up.md)
- [A stall left lanes unable to tick](a-stall-left-lanes-unable-to-tick.md)
- [A statement gave a time to a payment that has none](untimed-payment-in-a-statement.md)
- [A stopped validator's false tick moved the time by a year](a-stopped-validators-false-tick.md)
- [A validator that believed a fast clock held up its lane](a-fast-clock-held-up-its-lane.md)
- [A voter that alone waited for the time held up a view, and in vain](lone-waiter-held-up-a-view.md)
- [After 1,024 takeovers, a counter of 0.3.0 looks like a statement](counter-of-0.3.0-carries-into-a-statement.md)
- [After half an hour's outage, nothing was saved until operators came](an-outage-needed-operators.md)
- [Clocks that crept ahead took turns at vouching for each other](clocks-took-turns-at-vouching.md)
- [Clocks that were set right backdated payments](corrected-clocks-backdated-payments.md)
- [Clocks that were wrong for seconds moved the log's time for a year](wrong-clocks-moved-the-time-for-good.md)
- [Entries got past the carrier's wait for the time](the-carriers-hold-had-holes.md)
- [False ticks added up in a stall](false-ticks-added-up-in-a-stall.md)
- [Full chunk stores used up the voters' wait for the time](full-chunk-stores-used-up-the-wait-for-time.md)
- [Idle validators answered 429 after a restart](a-trial-was-called-an-overload.md)
- [One fast clock after a boot stopped the log beside a dead validator](a-fast-clock-beside-a-dead-validator.md)
- [Slow views outlasted the wait for a cut with the ticks](slow-views-outlasted-the-wait-for-a-cut.md)
- [Small steps of a quorum's clocks added up without end](small-steps-added-up.md)
- [Small steps of the clocks lifted the wait for the time](small-steps-lift-the-wait-for-time.md)
- [Voters that had given up did not wait for a corrected clock](given-up-voters-ignored-corrected-clocks.md)
- [`status` showed a validator that doubted its clock as `full`](a-doubting-validator-was-shown-as-full.md)
- [After a boot, one fast clock held up its lane until it was corrected](a-guess-held-up-a-lane.md)
- [A cut that was dated ahead got its votes in the middle of a stall](a-cut-dated-ahead-got-votes-in-a-stall.md)
