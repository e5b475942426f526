# A mirror that began late reported damage to its sound manifest

**Found by** a test of the gateway, on real processes.

**How it showed.** A minute after its start on an empty folder with `--from`, a mirror logged damage in `log/manifest`, and searched its disk.

**Cause.** The log's first slot went into the manifest in memory, and not into the file. The regular look at the files that only a start reads took that difference for damage.

**Fix.** The manifest is saved when it is changed so.

**Test.** `a_log_that_begins_late_does_not_take_its_manifest_for_damaged`.
