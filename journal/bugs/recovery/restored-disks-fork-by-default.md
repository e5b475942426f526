# Two restored disks forked the log under default settings

**Found by** an independent test that held a record of clients' requests against the promises. The guarantees admitted it.

**How it showed.** Two of four validators were put back by `rsync --inplace --delete`. They voted at once beside a third that had been down, and a saved position got a second valid receipt.

**Cause.** A validator without a bucket had no witness unless its operator named one, and the restore deleted the trail.

**Fix.** Every validator has a witness. On loopback it gets a folder beside its configuration, and elsewhere it does not start without one. [An exact witness](../../decisions/recovery/an-exact-witness.md) has the design.

**Test.** `a_backup_from_the_last_instant_is_exposed_with_default_settings_and_no_peer` and `a_validator_does_not_start_without_a_witness_that_is_apart_from_its_data`.
