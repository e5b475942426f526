# A slow trigger stopped the exporter for good

## How it showed

A tester, on real processes, gave the table a `BEFORE INSERT` trigger that took 40 s for one row of 40,000. A follower said "connection closed" every 35 s,
and sent the same write again without end. A single run failed.

## Cause

The exporter's socket had a `TCP_USER_TIMEOUT` of 30 s. Linux applies that also to a peer that answers but takes no more bytes, and a server that is in a trigger
reads nothing. So a write that was larger than the sockets' buffers was ended by the kernel.

## Fix

The exporter sets no such timeout at its end. [The watch over each call](a-frozen-database.md) already tells a slow server from one that is gone.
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

## A wait of 15 minutes

An independent review found this by reading. The watch left a call alone if its own host refused, or if it could not ask at all. So a write with unsent bytes to a vanished machine
was ended only by the kernel, after about 15 minutes, if that host's name had moved to a server that refuses, or if the password or certificate file could not be read then.
A tester, on real processes, found that one name for both the primary and a refusing standby is enough: the library tries every address of a name, and reports the last failure.

No option of the socket ends this. Keepalives do not run while bytes are unsent, and `TCP_USER_TIMEOUT` of any length is the first bug again, for a trigger that takes longer.

So the exporter now looks up a name's addresses itself, and a session remembers the one that it is connected to, with its password and certificates (`Server` in `database.rs`).
Where the watch used to leave a call alone, it connects there with those. If that machine is silent, the call is given up. If it lets the watch in, that asks after the session as usual.
Only its own refusal keeps the call waiting. TLS still verifies the name. This costs one more try to connect at each such question.

`a_write_to_a_vanished_machine_is_given_up_though_the_password_cannot_be_read`, `so_is_one_whose_host_name_leads_to_a_server_that_refuses` and, on real processes,
`nor_does_a_password_that_cannot_be_read` fail without the fix.
The case of one name for two machines was run again by hand, once, in network namespaces. The exporter left the vanished primary after 41 s, and without the fix was still waiting after 120 s.

## Another address's silence

An independent test found the reverse on real processes. A name had two addresses, with nothing at the second. The primary at the first was in a trigger, and refused a second connection. The exporter gave the write up after 31 s,
since the name's last failure was silence, and it asked its session's machine only after a refusal. No row was lost or doubled.

Now it asks that machine after any failure, and only that machine's failure counts. If the search for the primary takes over 5 s, the two tries run side by side, so a frozen server is left 5 s later than before, and not 30 s.
`a_write_goes_on_while_its_own_machine_refuses_though_its_host_name_leads_to_silence` fails without the fix.
