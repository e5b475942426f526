# `tidelog dev` refused payments after an upgrade

## How it showed
An independent review ran `tidelog dev` on a folder of 77a5a8b. Its gateway said 503 to new keys, and asked for `--upgrade`, which `dev` does not have.

## Cause
A [converted outbox](backup-from-before-seals.md) waits for 32,768 slots unless its operator vouches for it, and `dev` never did.

## Fix
`dev` gives `--upgrade` if the outbox is waiting for it, and not otherwise, since that would log a warning. Its outbox lies beside its validators, so a copy of the folder has the log of the same moment. The gateway still reads that to the head.

## Test
`dev_pays_at_once_from_the_outbox_of_an_earlier_release`. On folders that the programs of 77a5a8b, 710e52e and 9fda282 had written, alone and in turn, the first payment took at most 0.3 s.

## Cost
None.
