# Streaming from Python

*A part of this design is superseded. See [Python's client is the Rust library](python-on-the-rust-library.md).*

## The problem

The Python package of 0.1 made one HTTP request for each transaction, and saved 38 a second. A bank needs 10,000.
Its checks were also held only against true receipts at n = 4, so nothing showed that it refuses what it must.

## The choices

**One proof for each batch.** Checking a page receipt takes 2 ms or more, which is at most 500 a second however they are fetched. On
the gRPC stream, one proof covers all of a client's transactions in a batch (P8). The package checks that once, and cuts out a
single receipt only when somebody asks for it.

**No binding to the Rust library.** It would be faster. But the package is the evidence that the specification is enough, and a
second verifier is worth something only if it shares no code with the first.

**NumPy for the field.** Coding chunks and taking fingerprints are both one product of matrices. The code before it used
`bytes.translate` and long integers, and at n = 4 was nearly as fast. The processor's time for one page receipt of a 68 KB batch, as the median of nine:

| n | 4 | 16 | 40 | 128 |
| --- | --- | --- | --- | --- |
| plain Python | 2.9 ms | 3.3 ms | 4.5 ms | 11.2 ms |
| NumPy | 2.2 ms | 2.4 ms | 3.0 ms | 5.3 ms |

**grpclib, and not grpcio.** grpcio cannot connect to a port that has an Ed25519 certificate, which is the kind that our docs had
operators make. grpclib uses Python's own `ssl`, so one `SSLContext` also serves both HTTP and the stream.

## What it carries

[benchmark.py](../../../clients/python/benchmark.py) is one process, which sends 250 bytes at a time and verifies every proof. These
are the lowest and highest of three runs, with Python 3.11, on 32 cores that the validators and other heavy work shared.

| flags | saved a second | processor for each | read back a second |
| --- | --- | --- | --- |
| none: plain transactions at n = 4 | 40,600 to 56,900 | 20 to 27 µs | 83,000 to 119,600 |
| `--payments` | 22,500 to 24,500 | 45 to 48 µs | 43,000 to 54,600 |
| `--payments --compact` | 28,600 to 32,100 | 31 to 37 µs | 25,100 to 27,200 |
| `--payments --nodes 16 --count 300000` | 21,900 to 22,500 | 46 to 51 µs | 29,400 to 43,600 |

Python's one core is the limit. With page proofs, a stream that is sent as fast as it can be fills its 32 MB and waits for a second or two. At
`--payments --rate 10000` the median latency was 0.06 to 0.22 s, and the 99th percentile 0.10 to 0.49 s. It was not measured with more than 16 validators.

## What the vectors found

[Each file](../../../docs/vectors) has 248 cases, of which 206 must be refused. What a case proves is stated by hand, so neither verifier
is the other's oracle. Writing them, and the checks, from the text showed that it had not said:

- which Ed25519 signatures count. A liar can sign so that only some libraries agree.
- which spellings of JSON and base64 are a receipt, and that no ack may come twice;
- how the proof of a run is checked, and how two of the three bodies of a read are written;
- how a head is proven, and how topics compare when one is a prefix of the other.

To test the vectors, each of the 31 `require`s in the modules that check proofs was switched off in turn. The tests noticed 29.
The other two only give a better message for what a later step refuses anyway.
