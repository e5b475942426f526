# `submit --lines --receipt` failed once a charter had set `agree`

## How it showed
An independent test of the clients ran it with the founding file and no stored proofs. The validators refused, and the remedy named a flag that had not been given.

## Cause
The command chose compact receipts by its cluster file, and validators that only vote have none.

## Fix
It asks for the newest charter first, and takes compact receipts only if that has no `agree`. A charter that sets `agree` in the middle of a run is not covered.

## Test
`lines_get_receipts_from_the_founding_file_after_a_charter_has_set_agree`
