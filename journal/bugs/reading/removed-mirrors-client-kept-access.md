# A removed mirror's client kept its access

## How it showed
An independent test of changes of members removed a mirror with `set-mirrors`. A client entry with only that mirror's `name` was still admitted, though a charter that removes the mirror shuts it out.

## Cause
Charters keep the names of former nodes. The cluster file kept only the ids of the mirrors that were taken off it.

## Fix
`set-mirrors` also writes `former_mirror_names`. Each node could have remembered the names instead, but one that was down or new would not know them. The price is that 0.3.0 refuses a file with that line.

## Test
`a_client_with_the_name_of_a_mirror_is_out_once_set_mirrors_removes_that`.
