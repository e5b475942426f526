# A client builds no C

## The problem

A gateway only verifies Ed25519 signatures, hashes and the erasure code. Yet it built all of the validator's
cryptography, with three C libraries: blst, AWS-LC and BLAKE3. Counts are of `cargo tree`, without repeats,
and with the crate itself.

| crates | before | now | with build scripts' crates, before | now |
| --- | --- | --- | --- | --- |
| `tidelog-core` | 138 | 43 | 150 | 46 |
| `tidelog-client` | 178 | 116 | 222 | 152 |

## The choices

**A feature, `validator`, and no new crate.** A validator and a client share one `Committee` and one
`Cluster`, and a second crate would need a second of each. The price is that `Verifier` has fewer methods
without the feature. A client does not check the BLS keys, which it never uses. The fingerprint covers them.

**Two libraries for one erasure code.** `commonware-cryptography` brings the C with it, and
`reed-solomon-simd` computes the same bytes in pure Rust. Using the second everywhere would be simpler, but
coding is on the path of every batch. Coding a batch and hashing its chunks at n = 128 took, as the median of
200 runs on a very busy machine:

| | 2 KB | 150 KB | 2 MB |
| --- | --- | --- | --- |
| with `validator`, as before | 32 µs | 249 µs | 3.9 ms |
| without | 48 µs | 480 µs | 6.6 ms |

So validators keep the first. A test compares the two at every n from 4 to 1,000. A gateway that checks many
batch receipts and has a C compiler can turn the feature on. The lab's clients always have it.

**Graviola for the client's TLS, unless the program installs another provider.** rustls's usual providers both
need C. The alternative, TLS behind a feature, would have left every real gateway with C after all. Graviola
is young and needs a processor of about 2014 or later, so the choice stays with the program: `tidelog` installs
AWS-LC, and validators use nothing else. tonic cannot be given a provider for one connection, so the client now
does the handshake itself, which takes one short file.

**The schema is still compiled at build time.** That is most of the client's 36 crates for build scripts, all pure
Rust. Generated code in the repository would save them, and be one more thing to keep in step.

`checks/light` fails if C or many more crates come back, and verifies the published vectors without the feature.
