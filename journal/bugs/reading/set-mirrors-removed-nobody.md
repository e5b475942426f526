# `set-mirrors` removed nobody, in silence

## How it showed
An independent test of the operator's tools removed a mirror with `set-mirrors` after the first charter, in a cluster file that lacked the handover. The command and the reload succeeded, and the mirror went on downloading.

## Cause
Only charters list mirrors by then, and the command cannot tell that from such a file.

## Fix
A node whose file has removed a mirror that the charter lists says so in its status and its log, with the remedy, until a charter removes it. To refuse the reload would also block the revoking of clients.

## Test
`a_validator_says_that_set_mirrors_has_removed_nobody_after_the_first_charter`.
