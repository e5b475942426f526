# A reload said `applied` of changes that it ignored

**Found by** an independent test of the operator's tools.

**How it showed.** After `key` got another path and a reload, the validator dropped out at its next rotation, since it still read the old path. A new `name` after the first charter was called applied too, and never shown.

**Cause.** `key` and `cluster` were listed as reloaded, but the running node keeps both paths of its start: the second for the file's date. Nothing compared names.

**Fix.** Another path of either needs a restart. A reload that renames a node which a charter lists is refused, unless a charter has that name for it. Applying the name would change who has access, and `needs_restart` would be false, since a restart does not apply it either. A start still accepts such a file, because copies may have differed since before the charter.

**Test.** `another_path_of_the_key_or_the_cluster_file_needs_a_restart` and `a_reload_takes_a_new_name_until_the_first_charter_and_then_refuses_one`.
