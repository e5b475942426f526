# The survivors of a halted log could not export it

## How it showed

With two of four disks gone, the runbook says to stop the survivors, copy their folders, start them again and run `tidelog read`.
That printed nothing: "too few validators answer this one to prove slot 0". Before the stop it had worked.
An independent review found it.

## Cause

A validator gave and took no order acks until a quorum had answered its start. The older test started the lost validators on empty
disks too, and those made up the number.

## Fix

Acks on stored blocks are asked for and given from the start on (O3). They promise nothing new, and are true on an old disk too.
The runbook now also says which survivor to read from if they stopped at different blocks.

## Test

`survivors.rs` among the cluster's tests follows the runbook step by step, and holds the export against the receipts.
