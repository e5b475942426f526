# A frozen database held the exporter for ever

## How it showed
An independent review stopped a primary with `SIGSTOP`, and promoted its standby. A running follower wrote nothing and said nothing in 100 s.
A new one with both hosts said "timed out", and never reached the second. A proxy that lost one connection, in a `COPY` or at the `COMMIT`, held it likewise.
With several hosts, only the last one's failure was named: a bad certificate at the primary read "database does not allow writes".

## Cause
Only TCP's timeouts watched over a session, and the machine of a frozen server still answers those. The library tries hosts strictly in turn,
and one deadline covered them all.

## Fix
Each host has its own deadline, and a head start of 5 s on the next. A failure names the reason of each (`cli/src/export/hosts.rs`).
A deadline for writes would have kept slow ones from ever ending. So every 30 s of a write the exporter asks over a second connection whether the
primary has its session at work, and otherwise connects anew (`watch.rs`).

Afterwards the follower went on after 41 s beside the frozen primary, 31 s after a lost `COMMIT` and 61 s after a lost `COPY`, and a new one
after 5 s. A write that a trigger held for 80 s still ended well.

Another review found that a pooler with no connection to spare looks frozen too, so a write of 100 s through one was given up again and again.
An exporter now waits twice as long after each time that no server has answered. For that a run without `--follow` tries again too, if it can connect.
At first it did so only if its patience was longer than when it had connected, and so ended at a second long write.
Then a pooler that lost every write held it for seven tries, which is two hours. So the next connection now asks whether a session that was given up is still at work, and the run ends if twice in a row none is.
An independent review showed that this also ended a run whose rows took over 90 s to upload. So each row that the connection takes now begins the wait anew.

## Test
`export/hangs.rs` among the cluster's tests, and the tests in `watch.rs`.

## Cost
That second connection. A `COPY` of which no row arrives in 30 s is ended, so a row of 1 MB needs a link of about 0.3 Mbps.
Through a pooler with no connection to spare, a single run fails if the rows that sockets and pooler have buffered take over a minute to reach the server.
The addresses of one host name are still tried strictly in turn: name each server.
