# Bursts of connections, and clients that cancel

## The problem

An independent review opened 3,000 connections to a gateway at once, which its limits allow. 1,976 were closed with no answer. A connection
counted as a stranger until its first request was read, strangers had 1,024 places, and an asynchronous application connects them all before it sends on any.

## Connections

| option | why not |
| --- | --- |
| Stop accepting while the strangers' places are full. | Idle sockets would then hold up every client. |
| Evict no connection that is younger than some seconds. | The same, for a flood that is faster than that. |
| Let strangers have every free place. | One can take 1.1 MB, so 4,096 could take 4.5 GB, where 0.6 GB is promised. |
| Tell those that have made no request from those that were refused. | Chosen. |

What makes a stranger expensive is its open requests. A *newcomer*, which has made none, can only fill buffers from its 32 KiB of input.
In plain HTTP/2 it took 36 KB while silent, and 78 KB with an unfinished head of tiny fields. With TLS it was not measured. So newcomers have every free place, counted at 0.11 MB each, and strangers went from an eighth of the places to a thirty-second. That
adds up to the same 0.6 GB. The test of idle sockets at a gateway now needs 8,400 of them to fill the port, and not 4,200.

Reading the code for this found a race as well. Between being recognised and beginning its request a connection looked idle, so another of
the same client could evict it.

## Cancellations

Two more faults met a client whose deadline passes for many requests at once.

- `h2` ends a connection once 20 requests have been cancelled before the server has taken them, which guards against rapid resets.
  That also ended all of its other calls. No higher number is enough by itself, since the library reads for as long as there is input. So the port now
  hands it at most 256 new requests before it must pass them on, and allows as many cancelled ones.
- A cancelled request stayed charged until its handler had run. A client at its limit that replaced its requests at once was refused, though it never had too many
  open. For a second after a cancellation, such a request now waits for room. Letting every request wait would delay the probes of a busy open port.

A client that closes an HTTP/1 connection at its limit, and opens another at once, can still get 429 for the second reason.
