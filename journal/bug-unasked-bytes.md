# Liars could fill a link with bytes that nobody asked for

## How it showed

Five liars of 16 each sent 50 Mbps of garbage on their bulk connections. An independent review saw reading take 48 s, where it takes 1.2 s without them.

## Cause

The bulk connection had no rate in bytes, against M5, since credit paces honest downloads. Garbage was then charged to the link ahead of those.

## Fix

Only a part that begins within the most credit that was ever given is free. All else is charged to the peer's own rate, which is 2 MB/s divided by f, and a peer
that is over it is not read from. Framing and TLS's padding are charged on every connection, since a sender can pad each byte to 16 KB.

**Still open:** the control and chunks connections have rates, but f liars together can fill a link within them. Lower ones must first be tried with 128 validators, where
an honest peer's largest message is nearly 1 MB.

## Test

`net/src/connection/tests.rs`, and the two tests in `node/src/peers.rs`, of which the second is expected to fail.

## Cost

At n = 128, a peer's requests and acks may take 47 KB/s.
