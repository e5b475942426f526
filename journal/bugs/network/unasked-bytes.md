# Liars could fill a link with bytes that nobody asked for

## How it showed

Five liars of 16 each sent 50 Mbps of garbage on their bulk connections. An independent review saw reading take 48 s, where it takes 1.2 s without them.

## Cause

The bulk connection had no rate in bytes, against M5, since credit paces honest downloads. Garbage was then charged to the link ahead of those. The other two connections had rates, but
each peer had over 2 MB/s however many could lie, and chunks for the *largest* lane. It could also draw 400 KB/s of answers from the uplink.

## Fix

Only a part that begins within the most credit that was ever given is free. All else is charged to the peer's own rate, which is 2 MB/s divided by f, and a peer
that is over it is not read from. Framing and TLS's padding are charged on every connection, since a sender can pad each byte to 16 KB.

The rate of chunks follows the peer's own quota. That of control messages is the sum of all that an honest peer can send. Most of that is answers, so the peer that
answers now keeps to a budget of bytes that is set from f, and the asker allows for just that (M5). By arithmetic, with lanes of 1 MB/s, f liars get at most a third of 200 Mbps up to n = 40, and 114 Mbps at n = 128, where they had 712.

An independent review then found an honest owner that exceeded its rate of chunks. On a lane of 25 KB/s it repeated a batch of 1 MB every 8 s while the votes were late, and those repeats
made the next batch late. After a restart, four saves in a row took 36, 46, 69 and 120 s, where the quota explains 40. So a lane's repeats now keep within its quota (L2), as that rate assumes.

**Still open:** no peer's share can fall below what an honest leader needs, so in a much larger cluster liars still fill such a link. At n = 256, leaving 80 Mbps means 176 KB/s for each peer.
With real encodings, a leader's agreement, credit, offers and full cuts take 155 KB/s, and the certificates that liars keep from its voter about 80 more. Two ways out were weighed, and turned down. [The first was built later](../../decisions/network/invitations.md), and helps all but leaders:

- *Allow answers only from a peer that was asked.* Any peer may still forward 91 KB/s of certificates to a leader unasked (V3), and a liar can send the same bytes. Telling the roles apart needs both ends
  to agree on who leads, and a validator that lags would hold up honest votes.
- *Allow chunks by what a lane has had ordered.* Chunks are 21 of the liars' 197 Mbps there. A liar earns the allowance by having junk ordered, which costs readers more, and a validator that lags does not know what is ordered.

## Test

`net/src/connection/tests.rs`, `protocol/src/answer_budget.rs`, `protocol/src/policy/offers.rs`, and `node/src/peers/tests.rs`, which adds up an honest peer's real messages for n = 4 to 1,000. One test there is expected to fail.

## Cost

At n = 128, a peer's requests and acks may take 47 KB/s. From n = 19 it may draw fewer answers from each other peer: at n = 128, 144 KB/s where it had 400. No processes were run at that size. In 5 s of the simulator
with about 200 batches a second, the busiest peer sent 13 KB/s of the 237 allowed, and 58 KB/s when 42 lanes kept their offers and certificates from 42 validators.

With five liars of 16 pouring on all three connections, and lanes of 1 MB/s, a downlink carried 25 Mbps on control connections where it had carried 69. The machine was too busy for times to mean anything.
