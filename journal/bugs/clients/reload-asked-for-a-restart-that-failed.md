# A reload asked for a restart that then failed

**Found by** an independent test of the operator's tools.

**How it showed.** `node.toml` had a misspelt option of its bucket, a witness on the data's file system, or another bucket as its witness. A reload said that it needed a restart, and the restart was refused.

**Cause.** A reload only read the files. A start made these checks later, each where it first used the setting.

**Fix.** `refusals.rs` has those checks, and both a start and a reload call it. A start therefore also refuses a bad bucket before it opens its ports.

**A wrong first version.** It made the checks at every reload. A second independent test unmounted the witness in use, and could then no longer revoke a client.
A reload now makes them only if the settings of the witness or the archive have changed.

**Tests.** `a_reload_refuses_a_witness_or_a_bucket_that_a_start_would_refuse` and `a_fault_of_the_witness_in_use_holds_up_no_reload`.
