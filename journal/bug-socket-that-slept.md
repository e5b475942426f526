# A slowed socket slept for a minute, and reading stood still

## How it showed
In an independent check, two of four validators were paused for 1.5 s under load, and a third was killed. In two runs of seven no survivor retrieved a slot from then until the
end, 39 s later, though all estimates had recovered. Saving went on. In an earlier run downloads had stood still for up to 100 s, and a restarted gateway answered nothing for 90 s, most likely for this reason.

## Cause
Pacing slows a backlogged socket to as little as 1,000 bytes a second. On a short path the kernel sends up to 64 KB as one packet, and then waits for as long as that takes
at the limit, which is 65 s. Raising the limit does not move its timer. Requests share that socket, so both ends stopped reading.

## Fix
No socket is slowed below 64 KB/s if its path has a round trip of under 10 ms, or if it has loopback's large segments, as towards a proxy on the same machine.
In six runs of the first case, no validator was more than 6 slots behind from second 15 on.

An independent review found that a path stopped counting as short once a queue had stood on it for 1.7 to 3.4 s, since least delays are slowly forgotten. That is just when sockets
are slowed. So a path now stays short until it is connected anew.

## Test
`a_socket_on_loopback_sends_again_soon_after_a_very_low_limit_is_raised` in `net/src/tcp.rs` has the real kernel, and `the_socket_of_a_near_reader_…` in `net/tests/pacing/turns.rs` the rule.

## Cost
After a link has collapsed, what the sockets of near peers have already taken drains at 64 KB/s each, and can queue there for longer. That was not measured.
