# Cheaper fingerprints

**A short chunk is fingerprinted with tables of 8 KB, and a long page as four polynomials at once. A running voter builds its tables in about a third of the time, and a large offer is checked about a tenth sooner. It hardly changes what a voter pays for a batch.**

## The problem

Every validator pays about 1 ms for every batch, and we wanted 0.5 ms. A profile of release 190bdfcc gave 0.06 ms of that to checking the offer, nearly all for building two tables of 64 KB for a chunk of some hundred bytes.
It also found fingerprints 2.4 times as fast with eight pages at once, since each step of Horner's rule waits for the one before.

## Options

These are `crates/core/benches/hot_paths.rs` at n = 128, on an AMD EPYC of 32 cores with a load of over 100. Each figure is the range of three alternating runs, in µs, of the fastest of 60 samples. Sizes are the batch's.

| | check an offer, 2 KB | 150 KB | 2 MB | code and fingerprint 150 KB |
| --- | --- | --- | --- | --- |
| before | 10.8 to 12.3 | 17.1 to 17.8 | 103 to 104 | 488 to 514 |
| small tables alone | 4.7 to 5.8 | 13.8 to 16.0 | 106 to 119 | 506 to 540 |
| eight pages at once alone | 9.6 to 10.7 | 17.7 to 18.4 | 94 to 98 | 525 to 557 |
| before, measured again beside the next | 8.8 to 12.3 | 15.2 to 19.6 | 90 to 100 | 433 to 529 |
| **small tables, and four polynomials** | 5.0 to 5.5 | 12.2 to 12.6 | 84 to 88 | 474 to 502 |

The same in CPU time, as µs of user and system time for each of 400 to 20,000 calls, with the harness:

| | check an offer, 2 KB | 150 KB | 2 MB | code and fingerprint 150 KB |
| --- | --- | --- | --- | --- |
| before | 10.9 to 11.9 | 19 to 23 | 134 to 137 | 618 to 690 |
| small tables alone | 7.4 to 7.5 | 18 to 19 | 139 to 143 | 655 to 665 |
| eight pages at once alone | 10.5 to 12.6 | 19 to 22 | 118 to 125 | 655 to 760 |
| **small tables, and four polynomials** | 7.1 to 7.3 | 17 to 18 | 119 to 125 | 483 to 530 |

**Small tables** go by four bits and not by eight. They take 1.1 µs to build, against 4.2 before, and 0.95 ns for each byte and point, against 0.65. Every row but "before" also builds its tables from 256 products of symbols, where it took 1,032.

**Eight pages at once** halved the inner loop, to 0.33 ns, and gave an owner nothing. We had forgotten how few pages a chunk has at n = 128: two at 150 KB, and six at 2 MB.

**Four polynomials** find the independent steps inside one page. Every fourth element belongs to one polynomial in the fourth power of the point, and three steps with the small tables join the four values.
That takes 0.34 ns for any page, and less code. Its large tables take 3.3 µs, so they pay from about 6 KB on.

## What failed

- Table entries as arrays of bytes, so that the compiler could add them in vector registers, took 0.43 ns where `u128` takes 0.34.
- Summing a certificate's keys with blst's batched addition changed nothing that we could see: 1.17 to 1.21 ms to verify one, against 1.13 to 1.26.
- Coding and fingerprinting 2 MB took 12 to 17 ms with every option. The machine was too busy to tell them apart.

## In a running voter

`perf` sampled eight voters for 10 s of `scenarios/main-job/good-day-32.toml`, cut to 25 s, once for each build. Other work saturated the cores, and the runs ordered from 23 to 109 batches a second.
So their totals cannot be compared. We divide by the samples in Ed25519, which roughly follow the number of batches.

| | samples in building tables | in Ed25519 | ratio |
| --- | --- | --- | --- |
| before | 86 | 269 | 0.32 |
| small tables, as above | 295 | 675 | 0.44 |
| **the same, built from 512 bytes** | 168 | 1,705 | 0.10 |

**The benchmark had misled us.** It runs with warm caches. The products of symbols came from the erasure code's tables of 256 KB, and the samples lay in the function that reads those, most likely because
they have left the cache by the next offer. Now the products come from those of the 16 single bits. In the benchmark that is slower: 7.1 to 7.6 µs for 2 KB against 4.3 to 4.9, and 14 to 16 for 150 KB against 11 to 12.
We chose by the running voter. One with a machine of its own has warmer caches, and we did not measure that.

The last of those runs spent its time like this:

| kernel | BLS | tokio | allocator | Ed25519 | protocol | mesh | fingerprints | the rest |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 26% | 24% | 8% | 7% | 6% | 5% | 3% | 1.3% | 20% |

Fingerprints were 2.1% before, so **the aim of 0.5 ms is missed.** None of our own functions has more than 0.6%. What is left is signatures, messages, and the waking of threads.
Only fewer votes and fewer messages can halve that, such as one vote for all offers of a tick, which needs new certificates.
