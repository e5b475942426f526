# Processor time in the main job, and at each interface

**The three targets for processor time are missed. Two of them lie at or below what signatures and formats alone cost at 128 validators. A gateway now takes 4 to 6% less, and a file of receipts is checked in 35 to 65% less time.**

## Where the time goes at 128 validators

These are medians from one run of `firms-128`, on noisy virtual machines of four cores, before the changes below. It ordered 284 batches and about 12 blocks a second.

| process | ms a second, by thread |
| --- | --- |
| a validator | ordering 278, the mesh 170, commits 62, retrieval 47, serving 26, the port 21, the witness 17 |
| a gateway, with a mean of 3,750 payments and 7 batches a second | the port 103, the payer 68, the folder 26, the main thread 8 |
| a mirror or a shard | the mesh 173, retrieval 117, judging and appending 50, the port 10 |

Profiles of 16 and 32 validators on one machine are flat but for signatures. BLS and Ed25519 are 68% of the ordering thread. At a gateway SHA-256 is 10 to 12%, the kernel 16%, and no function of ours has over 3%.

## The floors

On a virtual Xeon at 2.1 GHz, the fastest of 1,500 calls of each library took 44 µs to check an Ed25519 signature, 189 µs to sign a vote, and 1,260 µs to check a certificate of 86 votes.

| | arithmetic | floor | target |
| --- | --- | --- | --- |
| a voter | 284 batches with a vote and two checks each are 79 ms. 12 blocks with two votes and two certificates each are 35. Its own 2.2 batches, with a certificate and 43 acks each, are 7. | **121 ms a second**, before any message, hash or write | 120 |
| a gateway | A batch of 530 payments has 43 acks, which are 3.6 µs for each payment. [The formats](a-payments-microseconds.md#the-floor) take 4.2, as measured on an AMD EPYC. | **about 8 µs a payment** | 5 |
| a mirror | Each byte is hashed four times, thrice in the codeword and once in its transaction. That and the code were 39% of a new profile at 16 validators, copies 22% and the kernel 16%. | [2.5 to 4 ns](costs-against-their-floors.md#the-floors), as before | 6 |

So a voter needs fewer signatures, such as one vote for all offers of a moment, and a gateway needs fewer acks or larger batches. Both change the protocol. The mirror's target is above its floor, and nothing was found that gains more than a few percent.

A gateway in the main job is still far above its floor. Its 205 ms a second are mostly a fixed cost: a busy stream is offered to the payer's thread every 3 ms, whatever it holds, and each time costs about six wake-ups and a write to the journal.
A longer pause would add to every payment's wait, and the median is at its bound already. It was not tried.

## How changes were measured

The machine had no instruction counters, and a load of 115 to 540 on 32 cores. So both builds ran **side by side in one cluster**: a script in the place of `tidelog` beside `tidelog-lab` starts one build for even nodes and the other for odd ones, and they swap from run to run.
The same build on both sides agreed within 2%. Three things misled us:

- At a load of 500 a gateway woke 200 times a second and not 1,800, since work piles up while a thread waits. Those runs showed no gain from anything.
- A binary in `/dev/shm` ran about 3% slower than one on ext4, which hid the whole gain in three runs. Both must lie in one file system.
- Raising the lab's priority made its median 9 to 19 s, and those runs were dropped.

## A gateway

Four gateways paid 3,750 sealed payments a second each, to four validators 120 ms apart. Cells are ms a second, in three runs.

| | before | after |
| --- | --- | --- |
| the whole process | 98.7, 102.7, 101.7 | 94.2, 96.6, 97.8 |
| the main thread | 2.7, 2.9, 2.9 | under 1 |
| the payer's thread | 45.5, 46.1, 45.3 | 43.2, 44.3, 43.8 |
| wake-ups a second | 1,731, 1,813, 1,869 | 1,351, 1,406, 1,446 |

That is from 27 to 26 µs for a payment. With 24 validators and 2,000 payments a second, the gain was 4 to 8%.

| change | what it gained by itself |
| --- | --- |
| The task that supplies beats looks at the driver's state four times a second, where every round woke it. | The main thread's row, which is 2 to 3%. |
| A round that shows nobody anything does not wake the payer's thread when its write ends, and sealing finds a reader's secret by its address and not by its name. | The payer's row, which is 2%. They were not measured apart. |
| `codec::encode` measures a value first. | 2 to 4% of a validator's commit thread in six runs of six, which is a thousandth of the process. |

## What failed

| try | outcome |
| --- | --- |
| Polling only the woken part of a mesh connection, with `FuturesUnordered` in the place of a `select!` of six branches | The profile promised a tenth of the mesh's thread. At 24 validators it took 18.8, 21.7 and 22.8 ms against 19.8, 21.4 and 25.1, and the side with node 0 always took more. About 3% is left, which is within the noise, so it was taken out. |
| The AVX-512 backend of `curve25519-dalek` | 41 to 47 µs for a check, against 44 to 49. That is not worth a compiler flag. |
| `MIMALLOC_PURGE_DELAY=10000` | No change in a gateway, a mirror or a validator, in one run. |
| Link-time optimisation with one codegen unit | **It is still unmeasured.** Two builds had not ended after 28 and 10 minutes on the busy machine. With such flat profiles it is the next thing to try. |

## Each interface

`scenarios/costs/interfaces.py` times 27 uses of a cluster of four. These are ms of the caller's processor time for one item, before the change below, from one busy run at each size. Python's `Gateway` stands for HTTP, and `submit` for gRPC.

| | 20,000 of 250 bytes | 200 of 100 KB |
| --- | --- | --- |
| `submit --lines` | 0.004 | 0.4 |
| the same with `--receipt` | 0.41 | 1.8 |
| `Gateway.pay` | about 1 | about 2 |
| `read --topic` | 0.006 | 0.55 |
| `Gateway.read` | 0.015 | 0.9 |
| `statement`, and `verify` of it | 0.007 and 0.007 | 1.0 and 1.2 |
| `verify_statement` in Python | 0.057 | 1.7 |
| `verify` of receipts | 0.38 | 2.2 |
| the same once keys are retired | 0.48 | 2.5 |
| `Gateway.verify`, in the gateway | 0.62 | 2.2 |
| `verify_payment` in Python | **4.3** | **10.4** |
| one run of `status`, `receipt` or `submit` | 16 to 17 | 14 to 17 |

[Retired keys](../bugs/members/verify-was-slow-with-retired-keys.md) now add a quarter, and not 40 ms. **The worst gap was the receipt,** at over fifty times a payment in a statement. Each had its block's acks checked anew, which was half of its time at 16 validators, and would be 1.9 ms at 128.
A validator's key now remembers the last signature that it has found true. Python does likewise, and also keeps what the receipts of one batch share.

| ms for a receipt of 16 validators, in turn | before | after |
| --- | --- | --- |
| `verify` of 2,000, in debug builds | 0.57, 0.58, 0.54 | 0.36, 0.31, 0.35 |
| `verify_payment` of 300 | 3.03, 2.34, 2.80 | 1.05, 0.93, 0.97 |

Receipts of different blocks gain nothing. The largest gap that is left is a command's start: it checks each member's proof of possession, which takes a pairing. That was 23 ms at 16 validators, and so should be about 0.2 s at 128.
