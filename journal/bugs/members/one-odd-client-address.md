# One member's odd address kept all clients from starting

## How it showed

A tester, on real processes, enrolled a member with `--client https://tidelog..cheat.example:7400`. The ceremony passed and the validators ran.
But no client command and no gateway started at any firm. The Python client had the same fault for `https://[cheat:7400`, which was found by reading.

## Cause

The cluster file takes nearly any text as a host. Clients are stricter, and failed as a whole for one validator's address.

## Fix

To a client, a validator whose address is of no use is unreachable, with that as the reason. Only a Rust client that has no usable address at all, as with
`--via` that validator, is refused at once. The ceremony refuses such an address, and names the member. The rule of the cluster file is unchanged, so every file still loads.

## Tests

`a_validator_whose_address_is_of_no_use_is_only_unreachable`, `a_member_whose_port_no_client_could_dial_is_named`, and in Python
`test_so_is_one_whose_address_is_no_url`. All failed without the fix.

## Cost

A typing error in one address no longer stops a client, and shows only when that validator is needed.
