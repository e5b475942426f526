# The owner of a stolen key was not always told

## How it showed

`a_second_process_with_one_key_is_reported_…` failed twice in 21 runs on a busy machine: the peers raised their alert, and the owner never did.

Repeated runs of the tests found it.

## Cause

The owner learns of a second process only from its peers' bulletins. The two processes displace each other, and their back-offs can lock into a cycle in
which one holds each connection for a second and the other for 200 ms. A bulletin was posted every 2 s, waited 200 ms for company, and was
lost with its connection. So nearly all went to the thief.

## Fix

Every new control connection begins with the last bulletin, at once (M3).

## Test

`a_new_connection_begins_with_the_last_bulletin` in `net/tests/mesh/delivery.rs`. The cluster test is unchanged.

## Cost

At most 256 bytes for each new connection.
