# A slowed socket slept for a minute, and reading stood still

## How it showed
In an independent check, two of four validators were paused for 1.5 s under load, and a third was killed. In two runs of seven no survivor retrieved a slot from then until the
end, 39 s later, though all estimates had recovered. Saving went on. In an earlier run downloads had stood still for up to 100 s, and a restarted gateway answered nothing for 90 s, most likely for this reason.

## Cause
Pacing slows a backlogged socket to as little as 1,000 bytes a second. On a short path the kernel sends up to 64 KB as one packet, and then waits for as long as that takes
at the limit, which is 65 s. Raising the limit does not move its timer. Requests share that socket, so both ends stopped reading.

## Fix
No socket is slowed below 64 KB/s if its path's first round trip was under 10 ms. In six runs of the first case, no validator was then more than 6 slots behind from second 15 on.
Later round trips do not count: a queue that stood for 1.7 to 3.4 s had made a near path seem far, and a clock that jumped by a round trip a far one near.

That rule cannot see a proxy on a near machine, the lab's modelled links, or a path whose round trip is not yet known. So before it sets a low limit, a validator asks the kernel for the socket's
own segment size and least round trip. From those the kernel sizes its bursts, and no limit is so low that one burst takes over 1.5 s. This assumes the default `net.ipv4.tcp_tso_rtt_log`, and BBR:
without it a burst has at least two segments, so a far socket can wait twice as long. The first rule stays, since its bound is tighter and rests on neither.

## Test
`net/src/tcp/tests.rs` has the real kernel, with the segments of loopback, of a wire and of the lab. With the first rule and a floor for loopback's large segments alone, the last two still waited after 30 s.
`the_socket_of_a_near_reader_…` and `a_clock_that_jumps_…` in `net/tests/pacing/turns.rs` have the first rule.

## Cost
After a link has collapsed, what the sockets of near peers have already taken drains at 64 KB/s each, and can queue there for longer. Behind a near proxy, and on the lab's modelled links, that
holds for all peers, at 44 KB/s. Neither was measured. A socket below that rate costs two system calls every 50 ms.
