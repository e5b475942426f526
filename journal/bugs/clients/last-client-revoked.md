# Revoking the last client opened a port, or failed

## How it showed
An independent stress test took the only client off a validator's list on loopback, and reloaded it. That client, which could only read before, now read and submitted, and so did a stranger.
Looking for the same mistake, we found that off loopback and at a gateway the reload was refused, so the last client could not be revoked at all.

## Cause
An empty list meant three things: anybody, a mistake, or a file that is being written.

## Fix
An empty list admits nobody, at every kind of port, and the log says so. A node's port is open only on loopback, and only if it has never had a list.
Removing the last `[[port.clients]]` leaves a file like that of an open port, so the empty file `port-is-locked` remembers the lock. It is in the data folder, and since a test of this fix reopened a port by a new disk, beside the key file too.

We first let TLS alone lock a port. Four existing tests use TLS without clients on loopback, as users may, and that would not have covered a port in plain text.

A gateway that is reloaded while its file is half written now shuts everybody out until the next reload. That is the safer of the two failures.

## Test
`revoking_the_last_client_opens_the_port_to_nobody`, `the_last_application_can_be_revoked_and_a_restart_admits_nobody_either` and
`whoever_is_revoked_is_out_at_validators_and_mirrors_and_after_restarts`. The second replaces the row of a test that expected a gateway to refuse an empty list.
