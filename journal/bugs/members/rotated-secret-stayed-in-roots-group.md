# A rotated secret stayed in a key file of root's group

**Found by** an independent test against outside systems in 0.4.0, run by a model.

**How it showed.** `node.key` was restored with `install -o tidelog -m 600`. After a rotation the validator could not rewrite it, so the former secret entered the next backup.

**Cause.** The writer insisted on keeping the file's group, which the service may not do for root's.

**Fix.** The group is kept only if the permissions give it something. Otherwise the error now names the group too.

**Cost.** None.

**Test.** `a_changed_file_keeps_its_readers_whoever_changes_it`.
