# A pending change beside a lost mount held up a revocation

**Found by** reading, and repeated on real processes.

**How it showed.** `node.toml` had a change of `[witness]` that waited for a restart, and the witness's mount was gone. A reload that removed a client was refused, and the client stayed in.

**Cause.** A reload [checks a changed witness or archive as a start would](../clients/reload-asked-for-a-restart-that-failed.md), and did so before it applied anything. That check looks at mounts, and so can fail for a file that is right.

**Fix.** What a reload applies no longer depends on what it does not apply. It takes up the port and the peers first, and checks the pending change afterwards. A failure still counts as `refused` and raises the alarm, and the log says that the clients were reloaded.
We thought of checking only the setting that has changed. But a new folder whose mount is gone looks just like one that is named wrongly.

**Test.** `a_pending_change_beside_a_lost_mount_holds_up_no_revocation`.
