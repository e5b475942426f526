# A leaver was not released once the members had new keys

## How it showed
An independent test of changes of members restarted a leaver after three of four members had changed their keys. It had been free to go, but now said for ever that it must keep running.

## Cause
The release was only in memory. A leaver gets no later proofs, and rightly believes no key that it does not know.

## Fix
The release is an empty file in the data folder. A leaver that is not yet released names the remedy, which is `charter update`. Giving it the later proofs would need no operator, but a former key is to learn nothing more.

## Test
`a_released_leaver_stays_released_though_no_member_can_tell_it_again`.
