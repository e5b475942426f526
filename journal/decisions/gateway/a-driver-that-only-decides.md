# A driver that only decides

**On four cores of its own a gateway now saves 91,000 sealed payments of 2 KB a second, where it saved 56,000, and 309,000 of 250 bytes, where it saved 190,000. On a disk whose syncs take 10 ms it saves three times as many as before. The processor time for a payment has hardly fallen, and that is what stands in the way now.**

## The problem

One account should save 80% of what 1 Gbps carries: 44,000 payments of 2 KB a second, or 250,000 of 250 bytes. Among 128 validators, a firm that offered 32,000 of 2 KB got about 30,000, and was 9 s behind after 45 s.
Its gateway shared four cores with a validator, the load and the machines' tunnel.

That machine's threads showed the cause. The *driver*, which is the thread that runs the chain's state machine, was never idle: it ran for half of the time, and waited for a core for the other half. It did these things in series:

1. It sealed, coded and fingerprinted each batch.
2. It took a stream's payments in, 1 MB for each round, and the stream waited for that.
3. It stopped altogether once eight rounds waited for the disk. Each of those had two syncs of its own. So a stream brought 1 MB for every two syncs.
4. With under 2 GB of room on the disk, it [made the queued writes and syncs itself](../../bugs/gateway/a-small-disk-held-up-the-driver.md).

Two limits lay just behind those. `--pending-mb` held 57,000 payments of 2 KB, which is 1.3 s at the target. A stream could have 250,000 payments unanswered, which is 1 s.

## The roofline

These are estimates for one core of an AMD EPYC with AVX-512 and SHA extensions, from the libraries' rates and from profiles, at 128 validators.

| for a byte | ns |
| --- | --- |
| SHA-256 of the content, and again for the salt | 1.0 |
| AES-GCM | 0.3 |
| the leaves of the topic index, 16 at a time | 0.25 |
| Reed-Solomon from 44 to 128 | 0.3 |
| the pages of 2.9 bytes of chunks, 16 at a time | 0.7 |
| fingerprints at two points | 0.7 |
| TLS and two sockets | 0.7 |
| the journal and the history, into the page cache | 1.0 |
| **together** | **5** |

A payment adds about 2 µs: 0.8 for its keys' hashes and AES schedule, 0.6 for the index, and 0.6 for protobuf and allocations. So the floor is 13 µs for 2 KB and 4 µs for 250 bytes, which is 0.6 and 1 core at the targets.
The disk gets 2.06 bytes for each, or 190 MB/s.

## What each change gained

`cargo bench -p tidelog --bench gateway -- --seconds 6.5 --warm-up 3`, with `--open 2000` for 250 bytes and `--bytes 2000 --open 500`. The gateway had four cores of a virtual AMD EPYC that ran nothing else, and its folder on the disk. Four validators were on loopback.
Builds ran in turn, three times. In the second turn the host took some processors away. Each change was switched off by itself. Cells are thousands of payments a second.

| | 250 bytes | 2 KB | 2 KB, with 10 ms more for each sync |
| --- | --- | --- | --- |
| before (017d4a04) | 190, 179, 211 | 51, 56, 60 | 25, 27, 28 |
| **with all changes** | **309, 290, 314** | **91, 82, 91** | **81, 76, 83** |
| without packing on another thread | 245, 188, 258 | 80, 64, 75 | |
| without one round for all that happens while the disk is busy | | | 55, 55, 57 |
| without looking a group's keys up together | 301, 270, 302 | | |
| without checking the next group while the driver takes the last | 320, 273, 310 | | |
| with fat link-time optimisation and one codegen unit | 325, 277, 318 | 88, 75, 90 | |
| dropping old batches from the page cache | | 86, 77, 100 | |

| µs of processor time for a payment | 250 bytes | of that on the driver | 2 KB | on the driver |
| --- | --- | --- | --- | --- |
| before | 10.2, 10.5, 9.4 | 3.9, 4.2, 3.8 | 36, 32, 30 | 14.9, 14.5, 12.9 |
| after | 8.9, 9.4, 8.4 | 2.0, 2.1, 1.9 | 31, 33, 30 | under 5.8 |

HTTP on 2,000 connections saved 17.7, 18.7 and 22.0 thousand, against 23.0, 20.1 and 21.5 before. The host took more away from the first two of the new build's turns than from any other. So we timed it again on a busy machine, in the dev profile, with 900 connections. The driver took 21, 27 and 26 µs for a payment, against 20, 21 and 22, of about 170 in all.
**So HTTP costs about 3% more.** Our guess is that the driver now wakes for each request while the disk is busy.

- **Packing.** Sealing and coding depend only on the keys and the charter, and not on the batch's place in the chain. So the machine hands a `Packing` to the driver, and signs the result when it comes back. It first compares the number and the content hash of every key with what is pending then.
  If one differs, as after a cancellation, it packs again at once, so that no stream of cancellations can starve it. One batch is packed at a time, on up to eight threads. A small one stays on the driver, since the hop would take as long as the work.
  [An earlier page](costs-of-each-interface.md) had rejected this, because it "shortens no batch's way". That is true of one batch, and wrong for the payments behind it.
- **Rounds.** At most two rounds are with the disk. While they are, the machine goes on, and all that it does becomes one round. It takes no more input after 200 ms of that, so a disk that hangs still stops it. The disk sees the same kinds of change in the same order, so no argument about crashes changes.
- **Looking keys up together** takes 0.25 µs off the driver, since the cache misses of many keys overlap.
- **Checking ahead gained nothing that we could measure,** since all four cores were busy either way. It stays because it removed a second path for bad requests. It costs 1 MB for each stream.
- **Coding in stripes** now also serves a carrier, which had coded all 128 chunks at once in several times the batch's size of fresh memory. It was not timed by itself.
- **The limits** are now 256 MB and 500,000 payments. The giant's gateway then took 637 MB, where it had taken 440. A gateway fills its limit whenever it has signed nothing for 2 s.
  In one run of `scenarios/gateways/overload-7.toml`, cut to 30 s on a saturated machine, gateways stayed near 200 MB until such a stall, and then took up to 370 MB under the load and 461 after it. That scenario's bound of 400 MB has no margin for a stall any more.

The benchmark's latency rose, from a median of 0.15 s to 0.55 s. Its load keeps up to 200,000 payments open and starts each one's clock only as the stream reads it. They used to wait in the application, and now wait in the gateway.

## What was rejected

| option | why |
| --- | --- |
| Fat link-time optimisation | It saved 2 to 5% of the processor time for 250 bytes, and no rate rose clearly. A release build took 751 s against 250, side by side. Thin optimisation was not tried. To repeat it, set `CARGO_PROFILE_RELEASE_LTO=fat` and `CARGO_PROFILE_RELEASE_CODEGEN_UNITS=1`. |
| `drop_cache` on the batches of the segment before the last, as a segment closes | Clearing fresh pages for the page cache was 9% of one profile and 1% of another. The benchmark showed no clear gain, and older receipts would be read from the disk. |
| Encoding the journal's entries on the disk's thread | Not built. On the giant's machine that thread was nearly as busy as the driver. |
| Fingerprints by carry-less multiplication, in the field of GHASH | Not built. Each element must first be mapped there, which takes as many look-ups as one point does now. It would save about 4%. |
| Packing several batches at once | Not built. The policy chooses one carrier at a time, and threads within a batch also shorten its way. |

## What is not the limit

- **A carrier's ordering thread.** A carried batch is coded and checked on a blocking thread, and the orderer only slices it. Three of the giant's busiest carriers spent 0.32 to 0.35 cores on ordering, and the median validator 0.29. A validator's own plain batches are still coded on that thread.
- **The lab's load.** It took 0.15 cores on the giant's machine, and was at most 27 ms late.
- **The gateway on a calm day.** In `drop-128`, 103 to 131 ms of a payment's mean time pass outside its carrier. By the gateways' traces, about 100 ms are the wait for the account's next batch, at the interval that carriers advise. The carrier's turn takes 11 ms more, and the acks 53.
  That accounts for the 170 ms that lie outside the way from the first offer to the block. Only more batches would shorten it, and every validator pays for each.

## What stands in the way

- **A payment takes 2.3 times its floor.** The profile is flat: copies are a tenth, and no function of ours but the fingerprints has over 2%.
- **A shared machine of four cores is full at about 38,000 payments of 2 KB.** At 31,000 it was 80% busy: 1.1 cores for the gateway, about 1 for the tunnel, 0.4 for its loop device and 0.55 for the validator. Threads there waited for a core two to four times as long as they ran.
- **Every payment is written twice,** in the clear to the journal and sealed to the history. A disk of 125 MB/s therefore allows 29,000 of 2 KB. Writing it once takes another format of the folder.
- **The policy takes the wait for the disk for a part of the upload.** With these changes but the former policy, the giant at 128 only just held its 32,000 a second, and kept the 5 s that its start had cost. Its 4 MB batches left 16 times a second, often in pairs 100 ms apart.
  Four uploads at once, each with 100 ms on the link and 150 ms behind two rounds, would explain that. It is an inference. Once the other firms' load had ended, the same gateway sent 99 and 115 MB a second.
  With a policy that measures its own queue, and better estimates of lanes, that run then passed: a p99 of 1,711 ms, a longest wait of 2,628 ms from the cold start, and 505 MB. 44,000 a second has not been tried at 128.
