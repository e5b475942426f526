# A cheat's addresses kept the founded cluster from starting

## How it showed
A tester enrolled a member with one port for peers and clients, or with another member's `peer`. Every step succeeded, with equal fingerprints. Then each validator with a lower id refused the cluster file.

## Cause
Only a validator's start made those two checks.

## Fix
Every step of the ceremony makes them too. It names the member's file, or both members with one address, since it cannot know whose that is.

## Test
`a_cheat_whose_addresses_would_keep_validators_from_starting_is_named`, in the ceremony's tests.

## Cost
None.
