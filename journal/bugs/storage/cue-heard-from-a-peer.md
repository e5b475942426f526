# A peer passed on a cue that was old, or incomplete

## How it showed
A tester found both faults on real processes, with `status --via`, which the runbook recommends.

- For the first 2 s after a validator had started on an empty disk, its row said `voting` with no note. A script that took this cue replaced the next disk, and in two runs of five the log halted for good.
- A validator that lacked all its old blocks said so itself for over 30 s, while its row at a peer had no note.

## Cause
A peer kept the last figures of the old process, and showed them again once the new one had connected. And peers get no text, but missing blocks and unreadable slots were only in the text.

## Fix
Figures from an earlier connection are not shown beside a new one, and a validator sends its first at once. A machine that is switched off closes no connection, so the command also
shows only figures that have arrived since it began. Whatever the text names to fetch or repair now counts in `unrestored_slots`.

Figures that the network has held back can still be older than the command. Only a validator's own port can rule that out.

## Test
`status_passes_on_nothing_that_a_validator_said_before_it_was_stopped` and the test after it, in the cluster's `operators.rs`. In the mesh, `a_bulletin_is_outdated_once_another_process_has_connected`.

## Cost
`status` takes up to 2 s longer if it has such a row, and up to 7 s while a validator has just fallen silent. One that has skipped blocks to catch up shows slots to restore until it has fetched them.
