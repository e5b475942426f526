# A member with an IPv6 address did not listen there

## How it showed
A tester found it, on real processes. Four members enrolled with IPv6 addresses, and their validators never found each other.

## Cause
The ceremony always wrote `0.0.0.0` as the address to listen on for peers.

## Fix
It writes `[::]` for a member whose `peer` is an IPv6 address, and `[::1]` for clients if that is its `client`. It looks no name up, so a member whose name has only such addresses must still edit `node.toml`.

## Test
`a_member_with_an_ipv6_address_listens_for_peers_there`, in the ceremony's tests.
