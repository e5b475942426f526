# Charging clients for what they tie up

**The problem.** An independent review of 0.1 opened HTTP/2 streams with a flow-control window of 0.
Every answer then stayed in the validator: a stranger reached 8.5 GB through a locked port, and a reader
limited to 16 requests reached 6 GB. The limit counted running handlers, and a handler ends when it has
built its answer. The review also took all 4,096 connections with one client, which silenced `/livez`,
and nothing tied that number to the descriptors that the stores need.

**Options.**

1. *Fewer streams, and a timeout.* One answer can be 11 MB, so 16 streams on each of 256 connections are
   still 45 GB, and 30 s is ample time to fill them.
2. *Keep the permit in the response body.* The HTTP library drops a body once it has queued the last
   frame, which a window of one byte allows. So the permit would still go too early.
3. *Keep the permit in the bytes.* `Bytes::from_owner` drops it with the last slice, wherever that is
   queued. It works alike for HTTP/1, HTTP/2 and every route, and for what comes in.

**The choice** is the third (1b6ae3f, c32e054). An answer leaves in pieces of 32 KiB, so the same drop also
tells a slow reader from one that has stopped. A handler waits for room *before* it fetches a batch, and
never while it holds a charge, so reads cannot deadlock. Connections have fixed shares. Taking them from
whoever has most would waste none, but a client's worst case would then depend on the others.

**Measured** on one real validator with TLS and 12 MB of log, in the dev profile, one run each. It starts at
35 MB. These are peaks of resident memory, and an attack was stopped at 3 GB.

| attack | before | after |
| --- | --- | --- |
| strangers stall `/openapi.json`: 1,024 connections of 1,024 streams | 3,526 MB, stopped at 346 connections | 211 MB |
| the same with 500 connections of 256 streams | 1,315 MB | 189 MB |
| a reader limited to 16 requests stalls `/v1/log` | 3,256 MB, stopped after 2.5 KB of requests | 142 MB |
| the same with the default limit | 3,171 MB, stopped | 159 MB |
| a client fills the receive windows of 270 connections | 667 MB | 138 MB |
| a client leaves 256 uploads of 960 KB unfinished | 137 MB | 102 MB |
| a client asks and resets, 200 times on each of 1,000 connections | no growth | no growth |
| strangers send one-byte frames on 512 connections | 877 MB | 343 MB |
| a client does that on 270 | 485 MB | 490 MB |

**Frames.** The last row needed a second round. `h2` queues each frame in an entry of over 200 bytes, its
queues never shrink, and `hyper` does not pass on the setting that limits one of them. Draining bodies
eagerly would not help, since `h2` parses all that the socket has before any handler runs. A fixed limit
on waiting frames would deadlock an honest client whose window update is stuck behind its own data. So
frames are counted between TLS and HTTP, and a connection's queue may double only at its client's cost.

Trying other floods found two more. This is the heap that a connection keeps afterwards, over 40
connections in plain text, from `crates/node/tests/memory.rs`:

| flood | before | after | by |
| --- | --- | --- | --- |
| a client's one-byte frames | 1,677 KB | 395 KB | counting frames; most of the rest is the client's 16 MB for them |
| a stranger's | 857 KB | 65 KB | the same |
| small answers that pile up on 256 streams | 1,288 KB | 342 KB | 16 waiting pieces for a connection, not for each answer |
| requests with the most header fields that are taken | 828 KB | 479 KB | 8 KiB of headers, not 16 |
| SETTINGS, PING or WINDOW_UPDATE | 39 KB | 38 KB | |
| empty DATA, CONTINUATION or resets | closed by `h2` | the same | |

Reading `rustls` found one that the peer port shared: a peer that stops reading and keeps asking for TLS
key updates grows the send buffer past its limit, by 27 bytes for each. Both ports now flush before they
write. Renegotiation and HTTP/1 chunks were judged from the libraries' code alone, and need nothing.

An open port also went from 4,096 requests to 1,024, since each may have a connection of its own.

**Wrong guesses.**

- *That charging answers was enough.* The first version left a receive window of 4 MB on every connection
  uncharged, since no handler has seen those bytes. They are now counted at the socket.
- *That tonic could stay as it was.* Its codec keeps a buffer each way, as large as the largest message so
  far, for the life of a stream. An idle follower would hold 8 MB that nothing could be charged for. The
  port's four methods now frame their own messages. Health and reflection, which are small, do not.
- *That the disk held the whole retry cache.* The store kept four segments, which are closed before
  they are full. With batches of 4 MB that is three quarters of 64 MB, so a restart shrank the window.
  It now counts bytes and batches (15e96b9).
