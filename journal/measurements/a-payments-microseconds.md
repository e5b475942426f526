# A payment's microseconds at a gateway

**The aim of 5 µs for a sealed payment is missed. At 100,000 a second a payment takes 8 µs in the clear, as before, and 10.6 sealed. One gateway brings over 200,000 sealed payments a second over gRPC, and about 45,000 over HTTP.**

## How it was measured

`cargo bench -p tidelog --bench gateway -- --seconds 7 --warm-up 3`, on a quiet virtual AMD EPYC of 32 cores, with the gateway's folder on ext4 and four validators on loopback. The builds ran in turn, three times.
"Before" is 1fc3f904. "After" also has that day's changes to lanes and parking. Cells are µs of processor time for a payment, and the paying thread's part is in brackets.

| | before | after |
| --- | --- | --- |
| `--rate 100000` | 7.8, 8.0, 8.3 (3.6 to 4.2) | 8.0, 8.0, 7.8 (3.5 to 3.8) |
| the same, without the pause and with the charter built for each offer | | 9.3, 8.8, 9.0 (3.9 to 4.1) |
| the same, sealed | | 10.6, 10.6, 10.9 (4.1 to 4.4) |
| as fast as it goes, on four cores | 5.9, 5.9, 5.6, at 278,000 to 287,000 a second | **6.5, 6.1, 6.6, at 256,000 to 275,000** |
| the same, sealed, on eight cores, once | | 8.8 (3.6), at 224,000 |
| `--bytes 2000 --rate 25000` | 22.9, 25.0, 25.5 (12) | 27.0, 26.3, 26.6 (13) |
| `--http --open 4000 --cores 14` | 157, 145, 147, at 43,000 to 47,000 a second | 175, 168, 176, at 45,000 to 49,000 |

The warm-up was too short: most runs at a fixed rate were still working off their start, at up to a fifth over the rate, and 2 KB at 31,000 to 35,000 a second. That makes their batches larger, and their payments cheaper.

## What each change gained

| change | gain |
| --- | --- |
| A stream pauses for 3 ms after a small group, and an offer no longer builds and hashes the founding charter. | 1.1 µs together at 100,000 a second, and about 0.3 on the paying thread. They were not measured apart. The charter's cost grows with the validators, of which there were four. |
| The [new index](../decisions/gateway/a-days-keys.md), with the queue's shares | **It seems to cost about as much**, by the second row, which has the other changes of that day too. A filter takes two misses where the Bloom filter took one, and a closed segment's table is searched until its run is written. These runs have about 2 million keys. At 82 million it saves 25 µs. |
| Filters are searched side by side. | 0.15 to 0.25 µs from 13 runs on, and it loses 0.1 with 7. |
| Own keys are settled without counting references. | Not measured. It was about 2% of the profile. |
| 16 threads for applications in place of 8 | Nothing that these runs show: the load has 4,000 requests open, and a save takes 70 ms. The time for a payment rose by a sixth. |

## The floor

This is one profile of sealed payments at 100,000 a second, on a busy machine, scaled to 10.6 µs. Symbols were sorted by name.

| | µs | can it fall? |
| --- | --- | --- |
| SHA-256: the key, the content, the derivation of the sealing key, and the pages of all chunks | 1.5 | Only with another format. |
| fingerprints | 0.55 | With GFNI, which takes unsafe code. |
| AES-GCM and the rest of sealing | about 1 | Hardly. |
| the kernel: two writes of each payment, syncs, sockets and wake-ups | 2.4 | About half is wake-ups, and falls as batches grow. |
| copies | 0.85 | To about half, if a request's envelopes shared one buffer. |
| the index, with its merges | 1.05 | To about half, with huge pages and a group's keys looked up together. |
| allocation, reference counts and the pending keys | 1.1 | Most of it would go with that shared buffer. |
| protobuf, HTTP/2, tokio and all else | about 2.1 | No function there has over 0.2. |

The first three rows and half of the kernel's make 4.2 µs, which these formats require on this machine. So 5 would leave 0.8 for all else, and 7 to 8 looks reachable.
The shared buffer was not built: one pending key would keep its whole request alive, which `--pending-mb` does not count.

## What limits the rate

The paying thread has 3.6 to 4.4 µs of a sealed payment, and up to 2 more in a full folder. That allows 150,000 to 270,000 a second, and about 75,000 of 2 KB in the clear.

**HTTP does not bring 100,000 a second.** Each answer has a receipt of several kilobytes, and its 170 µs are spread thinly: a fifth is the kernel's, and JSON with base64 an eighth.
That rate would take 17 cores, and at a save of 0.5 s it would keep 50,000 requests open. It needs a request that holds many payments and is answered without receipts, as gRPC's `Submit` is.
