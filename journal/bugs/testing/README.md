# Testing: bugs

Each page says how the bug showed, its cause, the fix and the test. A later [decision](../../decisions/testing/README.md) may have replaced the fix.
The bugs that are open today are in [KNOWN-ISSUES.md](../../../KNOWN-ISSUES.md).

- [A fault of the simulator outlasted its own end by an hour](simulator-s-endless-queue.md)
- [A fuzzer held a liar to the disk that it had forged](fuzzer-held-a-liar-to-its-disk.md)
- [A large upload never got through a thin link](large-upload-on-a-thin-link.md)
- [A test found a port in use that it had closed](test-ports-in-use.md)
- [A test of sealing paid within the lease](test-paid-within-the-clear-lease.md)
- [A test restarted a validator whose folder was still locked](test-restart-in-one-process.md)
- [A test took the quorum away, and failed on the warning](test-that-took-the-quorum-away.md)
- [A test's client hung up on many small frames](test-client-and-small-frames.md)
- [Four runbooks left a step out](gaps-in-four-runbooks.md)
- [Four seeds of the simulator failed](four-failing-seeds.md)
- [No seed could find a late result or a forgotten loss](simulator-spared-running-validators.md)
- [No test got 500 bad batches a second into the log](liar-that-fenced-itself.md)
- [Tests had been loosened until they passed](loosened-tests.md)
- [The README had figures that were in no report](figures-in-no-report.md)
- [The fuzzer of the framing spoke an old version](fuzzer-with-an-old-hello.md)
- [The manual's example of a pipeline hung](rust-example-of-the-manual-hung.md)
- [The outside check waited for a lie that had no occasion](lie-without-an-occasion.md)
- [The simulator blamed a validator for a message from before its recovery](simulator-blamed-a-message-from-before-a-recovery.md)
- [The simulator called a void chunk lost](checker-lagged-behind-a-disk.md)
- [The simulator distrusted a newest disk that came back after a wipe](simulator-distrusted-a-newest-disk.md)
- [The simulator took a held message for one that a recovering validator had just made](a-held-message-was-taken-for-a-forgotten-one.md)
- [The simulator's audit missed a slot](simulator-missed-a-slot.md)
- [The simulator's gateways forgot keys that a real folder keeps](simulator-forgot-keys-that-a-folder-keeps.md)
- [The test of a cut-off home failed with ticks](cut-off-test-failed-with-ticks.md)
- [The test of the cut-over lent a proof that no operator has](a-test-lent-a-proof-that-no-operator-has.md)
- [Unchanged tests stopped testing a start with a wrong clock](tests-of-clocks-lost-their-boots.md)
- [Three checks of the promises judged wrongly](checks-that-judged-wrongly.md)
- [Three limits that were reported as bugs, and break no promise](reported-and-left.md)
- [A test of the mesh failed on a time that ran backwards](a-test-polled-the-pacer-ahead-of-its-clock.md)
