# A command to a running validator halted its next restart

**Found by** an independent test of the validators' core, run by a model.

**How it showed.** Two firms changed their witnesses, destroyed the old volumes, and said `tidelog witness --gone` to their running validators. After the next restart both called their sound witnesses lost, and the log waited.

**Cause.** The command always marked a gap, which only a start clears. `--former` likewise left a link that a later start would wait for, and a misspelt place left a gap too.

**Fix.** The command first asks whether a start could be waiting for it, from the same lineage, list and journal that a start reads. Otherwise it is refused, and writes nothing.
We weighed having the running validator use the word up. That takes a read of the bucket each second, and a restart within that second would still halt.

**Cost.** A script that repeats `--gone` or `--former` after the validator has voted now fails. To distrust a witness that looks sound, its operator first deletes the files there.

**What is left.** The command never calls the place that is said to be gone, which may hang. So between a change of `node.toml` and the next start it believes any word on a place that the disk lists.

**Tests.** `no_command_is_accepted_once_a_runbook_has_ended` and `a_command_to_a_validator_that_votes_is_refused_and_leaves_nothing_for_its_next_start`.
`refusing_commands_that_are_not_awaited_neither_stops_a_start_nor_lets_an_old_disk_vote` plays 500 random histories with the refusal.
