# A mirror reported mended damage for ever

## How it showed
An independent test emptied a stopped mirror's `losses/list`. After three starts and rebuilds, `status` still named the file, the alarm stood, and `fsck` failed.

## Cause
Such damage is listed as a loss of chunks, which each start reports. A validator strikes it off when it withdraws its votes. A mirror has none, so nothing did.

## Fix
A mirror's maintenance strikes that loss off, whichever file caused it. The search that the loss began still runs.

## Test
`damage_that_would_cost_a_validator_its_votes_is_reported_only_until_it_is_mended`, in the store's `mirrors.rs`.
