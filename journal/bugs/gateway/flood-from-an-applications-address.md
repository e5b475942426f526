# A flood from an application's own address cuts off its new connections

This bug is open.

## How it showed

[Our own floods of the gateway's port](../../decisions/gateway/the-gateways-port.md) cut off 1 of 60 payments.

## The cause

When the port is full, it closes the oldest connection without a request, of the address that has most.

## Why we found no fix

Until a connection has shown its credential, the port knows only its address, its age and what it has sent, and a flood from that address can match all three. To close silent connections first would stop only a flood that sends nothing.
To refuse new connections in place of closing old ones would let idle sockets keep every application out. So some connection of that address must go, and it may be the application's.
That takes about 8,000 further connections between its start and its first request. Nothing is paid or lost, and connections that have made a request are safe.

## A second attempt

We flooded a real gateway on loopback with 12,000 sockets that were reopened as they were closed, which made 8,000 a second on a busy machine. Each row has 200 payments on new connections, half beside a silent flood and half beside one that sent a byte.

| pause before the first request | cut off | slowest answer |
| --- | --- | --- |
| none | 0 | 0.75 s |
| 0.1 s | 0 | 0.65 s |
| 0.4 s | 0 | 0.35 s |
| 2 s | all | |

We considered two more remedies, and built neither.

| remedy | why not |
| --- | --- |
| `TCP_DEFER_ACCEPT`, so that a connection counts only from its first byte | It should pass the test. But off loopback the port has TLS, whose clients speak at once and pause afterwards, so they would be cut off as before. |
| Stop accepting while the oldest newcomer is young | The kernel's queue would then overflow, and drop connections from all addresses. |

## The test

`a_flood_from_its_own_address_cuts_off_no_connection_before_its_first_request` is expected to fail.
