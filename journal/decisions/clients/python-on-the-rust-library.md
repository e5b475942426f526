# Python's client is the Rust library

## The problem

The Python package had about 1,600 lines that chose validators, timed them, and spoke gRPC and HTTP. They repeated the Rust
library with other rules. Three bugs in them were open, each with a failing test, and two files reached into grpclib's private fields or
worked around `urllib`. Mirrors, signers and epochs would each have had to be written twice.

## The options

| option | for | against |
| --- | --- | --- |
| Mend the Python | installs without Rust | a second copy of the hardest policy in the client, for ever |
| Keep only `Gateway` and the verifier | the least code | breaks every program that uses `Client` |
| Bind the Rust library with PyO3 (chosen) | one failover, and less processor | a source install needs Rust (45 s here), and the module has 10 MB |

Only the third was built. The verifier stays pure Python, since its worth is that it shares no code with the validators.

## What the binding had to add

**TLS stays in Python.** The documented `tls=` is an `ssl.SSLContext`, which exports neither a client's key nor a port's certificate.
So rustls could not be given the same trust. The library now takes a `Handshake` from its caller. The binding keeps the socket, and
hands each piece of cryptography to one Python thread, which runs the context on memory buffers.

**No Rust thread enters Python.** Calling the context from the runtime would have been shorter. But before 3.14, Python ends a thread
that asks for the GIL during its exit by unwinding its stack, which is undefined through Rust's frames. So Python threads fetch work, and
Rust never calls back. A wait wakes every 100 ms to look for Ctrl-C.

**A forked child gets a new runtime,** and its parent's objects refuse to work and are never dropped. All calls run on the runtime's threads. On the
caller's thread, parent and child would share the state of one random generator, and so draw the same challenges.

**An idle log is no outage.** Python's follower raises `TimeoutError` when nobody answers, and the library's waits for ever. While no page comes,
the binding makes a read of nothing eight times in each `timeout`.

**The release profile aborts on a panic,** which suits a validator and would kill an interpreter. The wheel has a profile of its own, and the module refuses to load if it was built with the other.

## What it gained

These are microseconds of the Python process's processor for each transaction, before → after, from `clients/python/benchmark.py`.
Each is one run, old and new in turn, against four local validators of a debug build, on 32 cores with a load of 30 to 40 from other work.
The module was a release build from before the reader hedged. `submit` and `pay` were called from 32 threads.

| call | 16 B | 250 B | 4 KB | 100 KB |
| --- | --- | --- | --- | --- |
| `Client.submit` | 6,400 → 600 | 6,100 → 700 | 9,600 → 910 | 35,000 → 1,600 |
| `Gateway.pay` | 2,200 → 1,000 | 1,900 → 950 | 2,300 → 1,800 | 4,100 → 2,500 |
| `Gateway.follow` | 5.9 → 6 | 5.9 → 9.4 | 32 → 44 | 780 → 700 |
| `Client.entries` | 21 → 3.9 | 22 → 6.3 | 74 → 22 | 1,700 → 340 |
| `Client.stream` | 9.5 → 3.1 | 14 → 6.2 | 130 → 51 | 3,400 → 760 |
| `Client.follow` | 2.6 → 0.7 | 5 → 1.9 | 79 → 13 | 1,500 → 260 |

The worst gap was `submit`, which opened a connection and checked a page receipt in Python at each call. It now costs an eighth or less.
`Gateway.pay` gains by keeping its connections. In a profile, nine tenths of what is left is the HTTP exchange, and a third is the standard library's parsing of the answer's head.
`Gateway.follow` still decodes JSON and base64. It gained nothing, and two of its four runs were worse.

Rates were too noisy to compare closely. At 250 B, `submit` went from 219 to 778 a second, `stream` from 77,000 to 98,000, and `follow` from 179,000 to 624,000, but `pay` from 543 to 406.
At 16 B, `pay` went from 463 to 750. There the median latency of a stream with no set rate rose from 0.12 s to 0.71 s, which is about what a full backlog takes to drain.
TLS was not timed.

## What went wrong on the way

- We assumed that the library's failover was better in every case. With its first validator killed, a stream of 5 MB took 30 s, because a new pipeline
  may send only 2 MB elsewhere at once. `Options::retry_bytes` now lets Python resend its whole backlog, and the test takes under 6 s.
- Against the library's old reader, which asked one validator at a time, a follower still timed out behind three that hang. It passes with the reader that hedges.
- The first source archive could not have been built: maturin packs the crates, but not the `proto/` folder that one of them compiles. A link in the package's folder brings it in.
- TLS contexts were first looked up by address, as the old package did. A firm that listed another's address as its own would then have had its certificate trusted there. They now go by the node's number.

## What differs

An answer that is too large to decode counts as an outage, and not as a lie. So a client whose only validator sends one gets `TimeoutError` where it got `Unproven`.
A client of several validators also uses the others while its first has no room.
A cluster in which too few validators download the log refuses compact receipts. The library takes that for an outage too, so the reason comes only with the `TimeoutError`.
