# A flood from an application's own address cuts off its new connections

This bug is open.

## How it showed

[Our own floods of the gateway's port](the-gateways-port.md) cut off 1 of 60 payments.

## The cause

When the port is full, it closes the oldest connection without a request, of the address that has most.

## Why we found no fix

Until a connection has shown its credential, the port knows only its address, its age and what it has sent, and a flood from that address can match all three. To close silent connections first would stop only a flood that sends nothing.
To refuse new connections in place of closing old ones would let idle sockets keep every application out. So some connection of that address must go, and it may be the application's.
That takes about 8,000 further connections between its start and its first request. Nothing is paid or lost, and connections that have made a request are safe.

## The test

`a_flood_from_its_own_address_cuts_off_no_connection_before_its_first_request` is expected to fail.
