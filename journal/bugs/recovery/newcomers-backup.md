# A newcomer's backup voted at once, and the log forked

## How it showed
An independent test of the nodes restored the data folders of two newcomers of four, by the runbook, from backups of before their handovers. Both voted within a second, and 11 to 16 saved positions got a second receipt.

## Cause
The backups held the mark that says that these keys have never signed. Any copy of it was exchanged for a genesis record, at any time.

## Fix
The mark is void once the key file has been through a handover, or if it is a copy of one that a process has started on. The validator then recovers, as on an empty disk.
A backup of both the folder and the key file from before the first start still looks like an installation, as a founder's does. Only the witness and the peers can expose that.

## Test
`a_backup_from_before_a_newcomers_epoch_gives_it_no_second_genesis`.
