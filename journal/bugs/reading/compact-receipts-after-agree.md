# `submit --lines --receipt` failed once a charter had set `agree`

## How it showed
An independent test of the clients ran it with the founding file and no stored proofs. The validators refused, and the remedy named a flag that had not been given.

## Cause
The command chose compact receipts by its cluster file, and validators that only vote have none.

## Fix
Unless `--compact` is given, it goes on with page receipts once a validator refuses compact ones. We first had it ask for the newest charter at its start, but that missed a charter that comes during the run.

## Test
`lines_get_receipts_from_the_founding_file_after_a_charter_has_set_agree`
