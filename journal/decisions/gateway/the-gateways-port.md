# The gateway's port

*This page describes commit babd862, which was never released.*

An independent review used the gateway as a bank would, and then as an attacker. This page has the decisions that followed about
who may talk to it and how. All figures are from one machine of 32 cores that other work kept at a load of 50 to 240, in the dev profile. They show
large differences, and no small ones.

## One alphabet of keys

**The problem.** A key from a padded column, `INV-1` and five spaces, was paid over HTTP and then reported as unknown, which invites a second payment. HTTP had trimmed
the header, and nothing trimmed the URL. Python sent `é` as Latin-1 in the header and as UTF-8 in the URL.

**Options.** *Normalise keys:* each client library would have to do it in the same way, and two keys could become one. *Percent-encode the header:* a plain `curl`
with a `%` in its key would change meaning. *Refuse what any way could change.*

**The choice** is the last: printable ASCII, no space at either end, and not `.` or `..`, which URL libraries remove even when they are encoded. The gateway cannot
see that a header was trimmed. What helps is that asking about such a key gets 400, and never 404. One list of examples is run against HTTP, gRPC, the command line and Python.

## Strangers

**The problem.** The gateway had a listener of its own, with one pool of 4,096 connections and one of 32 MB for bodies. Whoever filled a pool made everybody wait.
The validator's listener had [solved this](../clients/bounding-clients.md), so it became a crate that both use, and the gateway's was deleted.

**That was not enough.** The review's flood comes from the application's own address, and reopens each socket that is closed. Each row has 20 payments on new connections.

| | 6,000 idle sockets | 12,000 |
| --- | --- | --- |
| the old listener | all saved, the slowest in 6.0 s | one timed out at 15 s |
| the shared one, as it was | **7 were cut off**, the slowest in 1.6 s | **16 were cut off** |
| the same with eviction in O(log n), three runs | all saved, the slowest in 0.09 s | one of 60 was cut off, the slowest in 0.47 s |
| the same with 1,024 strangers in place of 2,048 | 4 were cut off | 2 were cut off |

To choose a stranger to evict, the list counted all of them, under the lock that every request needs. With the validator's 512 nobody had noticed. With 2,048, an
application's connection could grow old and be evicted before its task got the lock. Our first test passed all along, because its sockets were not reopened. It passed on the old
listener too, whose sockets time out after 30 s, until it was given a socket that only a time-out would close.

A flood from an application's own address can still cut off a new connection that takes longer over its first request than the flood does over 2,048 connections. The application learns that at once,
and retries. A flood from any other address evicts only its own sockets. We tried 1,024 strangers to halve their worst memory, and went back.

Behind 70 stalled uploads a payment took 14.5 s, and now takes under 0.1 s.

## Empty payments

An empty payment has two bytes on the wire. Decoded, refused and answered, it has hundreds, so eight requests of 4 MB held 1,010 MB. A lower limit on a request's bytes would
only divide that. Now a request's payments are counted before any is decoded, by decoding them as a list of `()`, and each takes one of its application's 250,000 places until its
answer is sent. The same attack takes the gateway from 19 to 35 MB. Topics had the same fault, and so did a page of tiny entries.

## Answers in any order

`Submit` answers each request in turn, so one payment that waits for proof of its expiry held back all behind it. A flag on the request would have given one response two
meanings. So `Pay` is a method of its own, which answers by number. Both share all but their last step.

## Whose keys?

| option | its trouble |
| --- | --- |
| Each application has its own space, under its name | A new name, or the step from one token to a list, makes every key unknown. A retry then pays twice, with no error. |
| One space, and the outbox remembers who used each key | The same renaming turns retries into refusals, and each key needs more than its 100 bytes. |
| One space, and each application may be held to a prefix | The operator has to give prefixes. |

We chose the last. A wrong prefix is a 403, and no edit of the file can cause a payment. Keys need no hiding from readers, since every member sees them in the log.

## The audit log

A line that is written after the payment can be lost in a crash, and one that goes through the usual log can be filtered or dropped. So it is a file of its own, which is synced
before the outbox sees the payment. That is one more sync on the way, which all waiting lines share, and a stream's group has one line.

`cargo bench -p tidelog --bench gateway`, with 50,000 payments a second for 10 s, on a disk, in this order:

| audit log | cores | p50 | bytes for each key of 32 |
| --- | --- | --- | --- |
| no | 0.58 | 1,564 ms | |
| yes | 0.67 | 719 ms | 35 |
| no | 0.65 | 340 ms | |
| yes | 0.65 | 300 ms | 35 |

Its cost in time is lost in this machine's noise. A log that must be written is also a way to stop payments, by filling its disk. So all strangers together get one line a second.
