# After half an hour's outage, nothing was saved until operators came

**Found by** a comparison of the guarantees with the project's first promises, made by a model, and shown on real processes.

**How it showed.** Four validators with right clocks started after 31 minutes, reached each other, and refused every transaction.

**Cause.** A start believed a clock only within 30 minutes of the log's time, and only validators that believed theirs could vouch for another. That had been decided on purpose.

**Fix.** [The count lasts for a boot](../../decisions/time/a-count-for-each-boot.md), and after a boot the clocks of a quorum decide.

**Cost.** If n − f machines boot with clocks that are ahead, the log's time follows them. It used to pause.

**Tests.** `right_clocks_need_no_operator_after_any_outage`, and `a_bare_quorum_saves_again_with_no_operator_after_its_machines_were_off_for_hours` with real processes.
