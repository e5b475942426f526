# The mesh: TCP, three connections a pair, and loss only with a reset

## The problem

A validator has 127 peers, a third of which may flood it or stop reading, and its link may be 10 Mbps.
Votes must not stand in line behind chunks or downloads, and no peer may cost unbounded memory. Nothing
here was timed against an alternative; these are arguments, and the figures are of the result.
QUIC was built and measured later: see [transport](transport.md).

## The choices

**Three TCP connections, not streams in one.** A pause on one connection is plain TCP back-pressure, and
costs no code. Streams in one connection would need credits of their own, and one lost packet would hold
up all three. QUIC solves both, but does its packet work in user space. The price is 381 sockets at
n = 128 and 2,997 at 1,000.

**Raw public keys, not certificates.** The cluster file already says who is who. Certificates would add
a parser that strangers can reach, and an expiry date.

**A full queue resets the connection.** Dropping one message would be gentler, but asynchronous
agreement has no timer to notice. A reset is an event on both sides, and the protocol already resends on
it, because of restarts. So there is one kind of loss, not two.

**Heartbeats are messages.** TCP's keep-alive stops at the first proxy. Silence is counted in pulses of
the process and not on the clock, so that a validator that was paused does not hang up on everybody.

**The lobby throws out the oldest caller of the most crowded address.** A cap for each address was the
first idea. But in the lab all 127 peers come from one address, as a firm's validators may behind NAT,
and with any plain cap strangers who merely hold connections open would lock members out. This did not
hold against strangers with many addresses: see [peer-port-admission](peer-port-admission.md).

## What it costs

128 validators on one machine, from `tidelog dev`, with glibc's allocator: all were voting after 12 s.
Idle, each had 32 to 34 MB resident and 16 threads, and used 1.2% of a core. With four validators saving
120,000 transactions a second, the mesh's one thread took 7% of their CPU time, by `perf`.

## Wrong guesses

- The plan was rustls with `ring`. Its provider is deprecated, and AWS-LC was being built anyway, for
  the BLS library.
- The largest control message was first a flat 8 MB, enough for any n. That let 42 liars hold 336 MB in
  half-sent frames, and more in send queues that they never read. It now follows from n and the quota,
  which makes it 0.8 MB at n = 128, and the simulator asserts that honest messages fit.
