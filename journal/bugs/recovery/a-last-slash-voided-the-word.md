# `witness --gone` with a last slash had no effect

**Found by** an independent test of the core, run by a model, which read it in the code.

**How it showed.** The command succeeded, and the validator went on waiting for that witness.

**Cause.** Sites are compared as text, and a shell completes a folder's name with a slash.

**Fix.** `--gone` and `--former` spell a folder as the settings or the disk's list do, if that is the same path.
Stripping the slash would have failed for a folder that the settings name with one.

**Cost.** None.

**Test.** `a_witness_that_was_copied_to_the_same_path_on_another_machine_waits_until_the_original_is_gone`.
