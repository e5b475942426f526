# What each interface costs, and what was done about it

## The problem

A gateway on four cores should take 250,000 payments a second over gRPC and 25,000 over HTTP. A mirror should read 2.4 Gbps at 6 ns a byte, and the export should write 400,000 rows a second.
[The gateway](../../measurements/gateway-speed.md) and [the mirror](../reading/fetching-ahead-of-the-order.md) had been timed only on crowded machines, and most interfaces only at 250 bytes.

## How it was measured

`cargo bench -p tidelog --bench gateway` now pays and reads through every interface but Python's, and checks each payment's position and data. The gateway had four cores and an ext4 disk. Four validators had the other 28, and disks in memory.
*Quiet* figures are from a virtual AMD EPYC of 32 hardware threads that ran nothing else, with the builds in turn. *Busy* ones are processor time on a like machine at a load of 60 to 200.

**Our first quiet runs timed the wrong thing.** Every interface saved 25 to 34 MB/s, whatever the size and the disk, with no thread half busy. A validator takes an untested link for one of 200 Mbps (rule B3),
and needs about five seconds to learn better. The benchmark now leaves out a warm-up.

## The gateway

The floor for a payment of 250 bytes is by our estimate 2 µs: 0.8 to code and fingerprint it, 0.5 for the topic index, 0.3 for its two hashes, and 0.4 to write it twice. It takes 5.6, of which the payer's thread has 3.2.
That thread also waited for every sync, and a stream prepared its next payments only after them.

| quiet, three runs each | writes on the payer's thread | **on a thread of their own** |
| --- | --- | --- |
| gRPC, a second | 142,000, 209,000, 190,000 | 253,000, 245,000, 246,000 |
| the payer's thread, µs each | 4.6, 3.3, 3.6 | 3.2, 3.3, 3.2 |
| gRPC with 100 KB, a second | 771, 1,108, 1,089 | 1,119, 1,259, 1,312 |
| HTTP with receipts on 2,000 connections, a second | 25,500, 28,600, 27,500 | 27,500, 26,300, 29,400 |

HTTP takes 101 to 118 µs, spread thinly, and its loop of 2,000 is the limit. One run with 4,000 connections gave 33,100.

| option | verdict |
| --- | --- |
| **Queue the writes in their order, and hold each round's answers and sends behind its writes** | Chosen. The disk sees the same changes in the same order, so no argument about crashes changes. |
| Fork and join within a round: journal, history and coding side by side | Not built. On paper, rounds with only proofs alternate with rounds that only sign, so little would overlap, and each batch would take one more sync. |
| Code on another thread | Not built. It splits signing into two steps of the state machine, and shortens no batch's way. Coding and indexing 1 MB take 4 ms, where saving takes 600. |
| Index a large batch on a second thread while it is coded, and let eight rounds wait for the disk and not four | [Measured and kept later](../../measurements/costs-against-their-floors.md). By the profile, the first would take 0.4 µs off the payer's thread, which is 80% busy. |
| Encode a record with one copy and not three, and sign without cloning each envelope | Kept, with the comparison below. The payer's thread took 3.3, 3.2 and 4.0 µs against 3.9, 3.5 and 4.3, quiet. |

## `submit --lines`

This was the worst gap. It kept 32 *reads of its input* under way, and a pipe gives at most 64 KB to a read. That was 7,200 lines for each save, however long a save took. It now keeps 32 MB under way.
On loopback it went from 97,000, 102,000 and 103,000 a second to 256,000 and 258,000, of which the gateway's new thread explains only what is above 200,000. Over a wide area it should gain eightfold, which was not measured.

## The export

Of the exporter's time 57% was in the kernel, mostly waking threads: the library sends a `COPY` in pieces of 4 KB, and waits for its connection's task after each. That task now runs on the same thread,
and pages are verified on another. Quiet, a row fell from 4.9 and 4.7 µs to 1.8 and 1.9, and the rate rose from 130,000 and 181,000 a second to 218,000 and 250,000. Those exports took under two seconds, with their start.
A longer one with all the changes of this page gave 299,000, where PostgreSQL 15 by itself copied the same rows from a file at 441,000.

So one server process is the floor, and **400,000 is missed.** Several connections would pass it. But a write is safe because it holds the position's lock, and users' triggers and sequences see rows in the log's order. We kept that.

## Checking a batch

These are ns for a byte of payments, busy: the range of three alternating runs, each the median of 41. Each row includes those above it.

| | n = 16, 2 MB | n = 128, 2 MB | n = 128, 250 KB |
| --- | --- | --- | --- |
| rebuilding from k chunks, before | 2.22 to 2.38 | 2.93 to 3.34 | 2.26 to 2.36 |
| decoded in stripes | 1.84 to 1.95 | 2.77 to 2.84 | 2.26 to 2.36 |
| coded again and hashed in stripes too | 1.51 to 1.60 | 2.27 to 2.54 | 2.15 to 2.35 |
| checking whole bytes, as every reader does, before | 1.38 to 1.44 | 1.51 to 1.77 | 1.37 to 1.44 |
| in stripes | 1.02 to 1.09 | 1.29 to 1.36 | 1.35 to 1.47 |
| the tree and the topic index, before | 1.96 to 2.19 | 1.98 to 2.18 | 1.87 to 1.95 |
| no comparison with `&[]` | 1.77 to 1.86 | 1.73 to 1.85 | 1.60 to 1.66 |

Stripes had [failed once](../reading/fetching-ahead-of-the-order.md#the-cost-of-a-byte), at a fixed 2 KB of each chunk. They pay from about 256 KB across all chunks, and at 64 KB a small batch is a fifth slower than with none.

That page also tried to sort topics without `memcmp`, and gained nothing. Part of that time was no sorting at all. Parsing an envelope compared its first topic with `&[]`, whose address is unmapped.
glibc loads it under an empty mask, which takes 97 ns on this processor, and 3 ns at a mapped address.

## The mirror

With chunks verified, the computing is 3.5 ns a byte at n = 16, and 4.5 to 5 at 128. **The whole process takes 11 to 13, so the target of 6 is missed.** The rest is TLS, a dozen copies between buffers that have left the cache, fresh pages, and waking threads for answers that come in parts of 8 KB (rule B5). Larger parts for mirrors are the next thing to try.

`scenarios/mirrors/catch-up-16.toml` pauses a mirror while 2.4 GB are ordered, and ends the load before it goes on. In one quiet run, before the stripes of checking, it took three seconds to speed up, and then read 383 to 487 MB/s, which is **3.1 to 3.9 Gbps, on 5.6 cores.**
Over the scenario's whole window that was 2,393 Mbps. For each byte, judging and appending took 8.6 ns, the retrieval thread 2.1 and the sockets 1.9. The lab's reader cost its port 1.8 more.

Under a live million a second, the one machine is full:

| quiet, one run each | validators, cores | gateways | the lab | the mirror | saved a second | read, Mbps |
| --- | --- | --- | --- | --- | --- | --- |
| `million-16`, before this page | 14.2 | 10.8 | 2.2 | 3.1 | 848,000 | 975 |
| `large-firms-16`, with 8 gateways | 13.9 | 8.9 | 2.1 | 3.5 | 878,000 | 1,714 |

In both, the mirror's judging threads spent 0.6 cores in the kernel, at 3 to 6 ns a byte where catching up took 1. Appending is serial, so we suspect that: the disks are in memory, and a virtual machine pays dearly for a page that it has never used.

## Every interface at four sizes

Cells are µs of processor time for a payment, in the gateway or in the program that is named. They are from single quiet runs, partly before the stripes of checking, or in italics from busy ones. The Rust library's include making or checking the load. Python's are the worse of two busy runs of `clients/python/benchmark.py`.

| | 16 bytes | 250 bytes | 4 KB | 100 KB |
| --- | --- | --- | --- | --- |
| paying over gRPC | 3.1 | 5.6 | 51 | 1,000 |
| paying over HTTP | *102* | 109 | *215* | 2,370 |
| `submit --lines` | *3.0* | 4.3 | *43* | 500 |
| the Rust library's pipeline | *3.3* | 4.1 | *48* | 620 |
| Python's `Client.stream` | 4.3 | 6.9 | 51 | 850 |
| Python's `Gateway.pay` | 1,390 | 1,350 | 1,640 | 2,520 |
| reading over gRPC | 0.9 | 2.0 | 18 | 410 |
| reading over HTTP | 1.2 | 2.8 | 25 | 660 |
| `read` | 0.7 | 1.8 | 20 | 580 |
| the Rust library's `entries` | 0.7 | 1.5 | 18 | 450 |
| Python's `Client.follow` | 0.8 | 1.5 | 11 | 260 |
| Python's `Gateway.follow` | 7.9 | 9.3 | 53 | 760 |
| the export | 1.1 | 1.8 | 22 | 460 |

The stripes then took the library from 345 to 381 µs down to 260 to 276, at 100 KB. The export wrote 398,000, 250,000, 18,300 and 1,010 rows a second at the four sizes.
The worst gap that is left is Python's `Gateway.pay`, four fifths of which are in urllib3 and `http.client`. An application in Python that pays more than some hundred a second should use gRPC.

## Overload

In `scenarios/gateways/overload-7.toml`, links of 50 Mbps carry about 80,000 a second, and seven gateways are offered 160,000. Three busy runs saved 83,600, 82,400 and 81,200 from the tenth second on.
Gateways levelled off at 315 to 327 MB, and validators stayed under 190. The mirror got almost nothing until the load ended, since downloads get only what chunks leave (rule B4).
Offered 80,000, the same cluster saved only 66,000 to 71,000, and some payments waited 11 s while the median was 0.8 s. We did not trace that.
