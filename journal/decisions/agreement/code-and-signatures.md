# The erasure code and the signatures

Figures are from `cargo bench -p tidelog-core`, at n = 128, on one core of a shared Xeon with AVX-512.

## The code

**The problem.** Every validator checks every batch by coding it again, so coding is on the path of all
300 Mbps of the log. A liar may add 500 inconsistent batches a second. And n may be 1,000, which rules
out codes over GF(2⁸).

**The choice** is Leopard Reed-Solomon over GF(2¹⁶), from `commonware-cryptography`, under an RFC 6962
tree of our own. Two things keep the format from belonging to one library. Chunks are a multiple of 64
bytes, where `reed-solomon-simd` computes the same parity, and a property test holds the two against
each other for n up to 1,000. And the tree is plain SHA-256. `commonware-coding` would have done all of
it in one call, but promises no stable format.

| | 2 KB | 150 KB | 2 MB |
| --- | --- | --- | --- |
| `check` of a whole batch | 28 µs | 503 µs | 7.9 ms |
| hashing its transactions for the checkpoint | 4 µs | 267 µs | 3.4 ms |

Judging an inconsistent batch of 150 KB (verify 44 chunks, a new choice each time, decode, check) takes
0.66 ms. So 500 a second take a third of a core.

Proving the encoding at dispersal would spare readers the invalid batch altogether. It was not built: the
known proofs add more bytes to each chunk than a chunk has at this size (3.4 KB).

## The signatures

**Votes are BLS**, because a certificate must be small: 64 bytes, against 5.5 KB for 86 Ed25519 signatures.
**Acks are Ed25519**, because clients in any language must verify them.

| | |
| --- | --- |
| sign a vote | 0.18 ms |
| verify a certificate, alone | 1.18 ms |
| the same, 16 or 64 together | 0.65 or 0.62 ms each |
| make a coin from 86 shares, and verify it | 8.6 ms |

**The certificate that nobody verifies.** The starting design had every validator verify every
certificate. At 128 lanes and two batches a second each, that is 0.3 of a core on every validator, on the
thread that votes. Batching only halves it. Threshold certificates would all verify under one key, but cost
their owner 8.6 ms each.

The way out was to ask what the certificate is *for*: to show that k honest validators hold a chunk. A
validator that voted for the batch itself needs no such proof to vote for a cut, because its vote on the cut
then says "I hold a chunk", and q such votes are a certificate again (rule L5). So only a cut's proposer, and
validators that missed a batch, verify its certificate. It also lets an owner offer a batch before the last
one's certificate exists.

**The counter is sealed, not signed.** Only its maker ever verifies it, so 16 bytes of HMAC do the work of a
64-byte signature, and it is cheap enough to go ahead of every vote.
