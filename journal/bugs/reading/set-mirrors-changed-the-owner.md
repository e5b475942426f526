# `set-mirrors` locked a validator out of its cluster file

## How it showed
An independent test ran `found set-mirrors` as root with a umask of 027. The validator then failed to start with "Permission denied".

## Cause
It wrote a new file in the old one's place, with its own owner and mode, and would have replaced a link. `add-payers` did the same.

## Fix
Both use `replace_file`, as `charter update` does.

## Test
`a_change_of_mirrors_keeps_the_mode_of_the_cluster_file_and_a_link_to_it`.
