# A long round trip kept validators from connecting

## How it showed

With 2.1 s each way, two restarted validators never connected again, and the log halted. The guarantees say that the bound on delays need not be known.
An independent review found it.

## Cause

Three limits never grew: 4 s to connect, 10 s for a handshake, and 10 s for the first bytes after it.

## Fix

- The first attempt to connect lasts for as long as the kernel lets it, and brief ones go on beside it. Doubling the limit would have delayed the end of every long cut.
- A dialer doubles the time for a handshake after each that was too slow. The kernel's probes end one whose other machine has vanished.
  A listener sets no limit for a caller in its own place.
- A connection's first silence may be longer by the time that its handshake took.

What remains is TCP's own limit: Linux gives up on a connection attempt after about two minutes.

## Test

`net/tests/mesh/distance.rs` connects across a round trip of 11 s. The tests in `net/src/dial.rs` cover connecting, which a relay cannot delay.

## Cost

A second socket for each peer that does not answer. A proxy that takes connections and then swallows their bytes, without ever closing them,
doubles the handshake's time too. After such an outage, connecting can take about as long again as the outage did.
