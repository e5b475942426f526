# Cheaper fingerprints

**A short chunk is fingerprinted with tables of 8 KB, and a long page as four polynomials at once. That halves the check of a small offer, and takes about a tenth off a large one. It hardly changes what a voter pays for a batch.**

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

## Where a voter's time goes

`perf` sampled eight voters for 10 s of `scenarios/main-job/good-day-32.toml`, cut to 25 s, before this change. Other work saturated the cores, so batches were few and large, and the kernel's share is too high. That is one run.

| kernel | BLS | tokio | protocol | mesh | allocator | Ed25519 | fingerprints | the rest |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 33% | 17% | 11% | 6% | 6% | 5% | 0.6% | 0.3% | 22% |

So the 5 µs that a small offer saves are half a percent of a batch, and **the aim of 0.5 ms is missed.** None of our own functions has more than 1.1%. What is left is a vote of 0.15 ms, messages, and the waking of threads.
Only fewer votes and fewer messages can halve that, such as one vote for all offers of a tick, which needs new certificates.
