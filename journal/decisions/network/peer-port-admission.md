# A validator is known by its first packet

## The problem

The peer port is open to the world, and TLS proves a caller's key only after a round trip. Release 0.1
kept unproven callers in a lobby of about 256, dropped the oldest caller of the most crowded address when
it was full, and accepted 2,000 connections a second to bound the cost of handshakes.

That is not enough. Strangers with many addresses turn the lobby over every 130 ms, which is less than a
round trip between continents, and a validator that opens two channels at once *is* the most crowded
address. Strangers that connect faster than 2,000 a second fill the kernel's queue as well.

We attacked it on loopback: one or two threads that connect as fast as they can, each time from another
address, and hold 3,000 connections each. A validator dialed through a relay that delays each answer by 200 ms.

| | strangers accepted a second | all three channels were up after |
| --- | --- | --- |
| now, no attack | | 0.6 s |
| 0.1, two threads | 2,200 | not within 20 s |
| now, one thread | 45,000 | 0.7 s |
| now, two threads | 40,000 to 45,000 | 2.9 s, in each of five runs |

In the last row the attack is faster than one thread can accept, and each connection had to repeat its SYN.
Only a firewall helps beyond that.

## The options

1. *A larger lobby.* It costs descriptors, and only raises the rate that an attacker needs.
2. *Prefer the addresses of the cluster file.* Validators behind NAT or a proxy dial from other addresses
   than they listen on, and may share them with strangers.
3. *A signature in the first packet.* Each false one would cost the listener a verification.
4. *A MAC in the first packet*, under a key from the two validators' long-term keys, with a time that must
   rise so that a replay is worth nothing. WireGuard guards its first message with a MAC and a rising time too.

We chose 4 (rule M6). The token travels as the server name of the ClientHello, and not in a preamble of our
own, so a validator of another release still gets far enough to be told so. Callers without a token are not
refused but share 100 handshakes a second. At first a validator whose clock had been set back was one of them, so
strangers could keep it out until its clock had caught up. Now an earlier time also gets the place while that
is free. Only somebody who has overheard a token of that very link can compete for it.

## What else a peer could tie up

- **The kernel.** After an ordinary close it keeps unsent bytes for minutes. A liar that never reads and
  reconnects five times a second could pile those up outside every budget. Connections now end with a reset.
- **Threads.** A name lookup cannot be cancelled, so each timeout left one behind, in a pool of eight that
  the disk shared. A member controls its own name server. There is now one lookup for each peer, with a thread for it.
- **The log.** A member could alternate good and bad hellos for a warning each. A link now warns once a minute.

The last two were found by reading, and not reproduced.
