# Telling a dead connection from a slow one

**The problem.** A firewall that fails over drops a client's connections in silence, and [a payee
waited 25 s](../../bugs/reading/a-payee-waited-on-dead-connections.md). But a link that has collapsed
is silent for seconds too, and to close a connection then loses the page that is on its way.

**The options.** Only the last was built. The others were judged by reading.

| option | why not, or why |
| --- | --- |
| A shorter timeout for pings | A ping waits behind every upload, and its answer behind every page. |
| `TCP_USER_TIMEOUT` | It exists only on Linux, cannot tell loss from death, and sees nothing behind a proxy. |
| A new connection after each request that times out | A follower of an idle log has no request that times out, and each source would be found dead in turn. |
| **Try a second connection, and compare** | Both cross the same link to the same process. If the node answers the new one and not the old, only the old one is at fault. |

The second connection sends only a greeting, or the first message of TLS, and is closed at the first
byte of an answer. So no HSM has to sign for it.

**Details that matter.**

- Idle connections are pinged too. Otherwise a read would find its second mirror and then that
  mirror's shards dead one after the other, for 0.6 s each.
- The HTTP/2 library closes a connection whose ping is late even while other frames arrive. With a
  ping every 0.5 s that would end every upload of over 20 s, so its timeout is out of the way.
- Answers to pings no longer count as bytes of an answer, or a call that hangs would seem to move.
- A proxy that passes data in bursts looks like a firewall. So a connection that dies young doubles
  the patience with the next one.
