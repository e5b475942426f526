# A slow trigger stopped the exporter for good

## How it showed

A tester, on real processes, gave the table a `BEFORE INSERT` trigger that took 40 s for one row of 40,000. A follower said "connection closed" every 35 s,
and sent the same write again without end. A single run failed.

## Cause

The exporter's socket had a `TCP_USER_TIMEOUT` of 30 s. Linux applies that also to a peer that answers but takes no more bytes, and a server that is in a trigger
reads nothing. So a write that was larger than the sockets' buffers was ended by the kernel.

## Fix

The exporter sets no such timeout at its end. [The watch over each call](bug-a-frozen-database.md) already tells a slow server from one that is gone.
Keepalives still end a quiet connection to a dead machine after 30 s.

A tester, on real processes, found that this let a run hang if its primary vanished in a write while another of its hosts refused connections, as a standby can.
The watch took any refusal for a sign that the server may be at work. Now only that of the session's own host counts.

## Tests

`so_does_a_large_one_for_as_long_as_a_trigger_takes`, and for the hang `only_the_refusal_of_the_session_s_own_host_keeps_a_call_waiting`.
Each failed without its fix. On real processes, so did `the_refusal_of_another_host_does_not_keep_it_waiting_for_a_silent_one`, and
`that_of_its_own_host_lets_a_slow_write_go_on` guards the opposite case.

## Cost

A machine that vanishes in the middle of a write is left when the watch next asks. That is after 30 s as before, but later if the exporter's patience has
doubled since rows last got through.
A call keeps waiting while its own host refuses a second connection, even if another host is down.

## What is left

An independent review found this by reading. The watch leaves a call alone if its own host refuses, or if it cannot ask at all. So a write with unsent bytes to a vanished machine
is ended only by the kernel, after about 15 minutes, if that same host name now leads to a server that refuses, or if the password or certificate file cannot be read then.
Keepalives do not run while bytes are unsent. Before this fix the kernel ended it after 30 s. No row is lost or doubled, and a restart of the exporter ends the wait.
`a_write_to_a_vanished_machine_is_given_up_though_the_password_cannot_be_read` shows the second case, and is expected to fail.

A tester, on real processes, found that one name for both the primary and a refusing standby is enough: the run had not ended after 110 s. By reading, the library tries every address of a name and
reports the last failure, which the watch takes for its own server's. With the two listed as separate hosts, the run ends after 40 s. A fix would ask only the address that the session is connected to.
`so_is_one_whose_host_name_leads_to_a_server_that_refuses` is expected to fail. It shows this case where `localhost` has two addresses, and elsewhere that of a name which has moved.
