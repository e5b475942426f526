# The gateway's outbox

*This design is superseded. See [The gateway signs a chain, and its folder is a cache](gateway-chain.md).*

## The problem

In 0.1 a client that failed over had each of 1,000 payments in the log twice. [Envelopes](../../../docs/payments.md) mend that, but only for a
payer that sends the very same bytes again, expiry included. One that crashes and makes a new envelope has paid twice. So a gateway
must have each envelope on its disk before it sends it, and each answer before it gives it. It must also know every key of the last day, in
bounded memory, and do all this 50,000 times a second on two cores that also hash, verify and serve gRPC.

## Where to keep it

Each option got the same work: in one synced commit, look up and add 1,000 random keys with an envelope of about 320 bytes each, and record the
outcomes of the 1,000 before. That went on for 2 million payments or 45 s, with 128 MB of cache, on two cores of a quiet
machine, three times. No proofs were stored. The three databases were driven by a few lines each, which were not kept and not tuned
beyond that, and the last row is the real outbox.

| option | payments a second | processor, µs each | bytes written, each | longest commit | peak memory |
| --- | --- | --- | --- | --- | --- |
| redb 5.0, a copy-on-write B-tree | 30,300 to 32,300 | 22 to 23 | 5,000 | 0.06 s | 144 MB |
| SQLite, with a write-ahead log | 36,500 to 38,400 | 19 to 20 | 8,000 | 0.25 s | 154 MB |
| fjall 3.1, an LSM tree, for everything | 51,700 to 67,800 | 16 to 21 | 840 | 1.28 s | 361 MB |
| **two logs, and fjall for the keys alone** | 77,400 to 96,300 | 10 to 13 | 760 | 0.23 s | 150 MB |

Keys are random, so a B-tree rewrites a page for nearly each one, and both fall short of the rate before any other work is done. An LSM tree for
everything reaches it with little to spare, and stalls for over a second. The logs were built first, and this comparison was made afterwards as a check.

Speed is not the only reason for them. A forgotten key is a second payment, so the outbox must tell a torn tail, which it may cut off, from damage to what was
synced, at which it must stop. The validator's segments already do that ([safety-records](../recovery/safety-records.md)), and they run on a simulated
disk whose power a test can cut at any write. The index is only derived from them, so it may be deleted whenever it is in doubt.

## Smaller choices

- **One sync for all who wait.** With a sync for each payment the same outbox made 1,420 to 1,470 a second.
- **Keys on the disk.** A hash map is the fastest index, at 0.7 µs a key. But for the 25 million keys that fill about the default budget it
  peaked at 1.7 GB, and stalled for 1.4 s as it grew (once, on a busy machine). It would also have to read every record at a start. With the index,
  an outbox of 2 million payments opens in 17 to 25 ms, and the whole gateway took 261 MB after 3 million and 297 MB after 12 million.
- **One proof for neighbours.** A receipt has about 10 KB in a usual batch, which would be 500 MB a second. Payments that lie side by side share one stored proof, and each
  receipt is cut from it on demand. All in all a payment then takes 440 to 590 bytes.
- **The expiry is chosen at sending, and not at acceptance.** That is a second small record for each group. In return a gateway takes payments with no validator in
  reach, and they do not age in its queue.
- **A full outbox refuses.** To forget young keys would keep it available, and turn some retry into a second payment.
- **It looks for the first copy.** In one run of the test with 16 kills, 3,163 of 24,088 payments were in the log more than once. Without the search,
  that test fails, because payers are told other positions than readers see. The search needs validators that have downloaded that far, and saving does not, so it
  first got 10 s, after which the later copy was the answer. [A review](../../reviews/attacking-payments.md) took that limit out.

One thing was learnt from a test. With the search for late copies taken out, the test that kills at random with short lifetimes still passed three times in four. The likely
reason is the validator's retry cache, which answers a restarted gateway with the first copy. The test now gives each restart another validator, and then failed four times in four.

## The whole gateway

`cargo bench -p tidelog --bench gateway` pins a gateway to two cores, and four validators and the load to the others. All share one disk and loopback, on
an otherwise idle virtual machine with 32 AMD EPYC cores. One gRPC stream offers payments of 250 bytes on a schedule, in groups of 100. Latency counts from when a group was due, and the
rate includes the wait for the last answer. Afterwards every position is compared with the log, and 1,000 receipts are verified. These are all the runs on that kind of machine:

| commit | offered | saved a second | p50 | p99 | cores | peak memory |
| --- | --- | ---: | ---: | ---: | ---: | ---: |
| 92ef961 | 50,000 a second for 60 s | 49,958 | 77 ms | 180 ms | 0.88 | 254 MB |
| | | 49,965 | 90 ms | 218 ms | 0.90 | 258 MB |
| | | 49,887 | 101 ms | 256 ms | 0.98 | 263 MB |
| 64bc5e4 | the same | 49,878 | 148 ms | 343 ms | 1.05 | 261 MB |
| | | 49,956 | 111 ms | 280 ms | 1.00 | 259 MB |
| | | 49,929 | 105 ms | 240 ms | 0.97 | 262 MB |
| 64bc5e4 | the same for 240 s | 49,971 | 129 ms | 598 ms | 1.20 | 297 MB |
| 56e2ec7 | 300,000 a second for 10 s | 107,473 | 8.0 s | 17.8 s | 1.40 | 366 MB |
| | | 96,444 | 9.1 s | 21.0 s | 1.42 | 341 MB |
| | | 103,456 | 8.5 s | 18.8 s | 1.42 | 361 MB |

Every payment was saved, and every answer was right. In overload the stream is held back, and memory stays bounded. On a machine with twice as
much work as cores, a run of 20 s saved 49,396 a second, with a p99 of 793 ms.

## Why a record is not smaller

An independent review found that the default `--disk-mb` lasts only minutes at 50,000 payments a second, and that a day takes terabytes. That follows from two promises.
A key gets the same answer, byte for byte, and that answer is a receipt, which holds the whole payment and its proof. And a gateway answers its known keys with no validator.
So the receipt must be on its disk for as long as the key. At that rate, 250 bytes of data alone are 1.08 TB a day, before the envelope and any proof.

A hash and a position would take about 50 bytes. But the receipt would then have to be fetched, so there would be no answer while the validators are away, and another proof when a different one gives it.
A record has the receipt and its framing and nothing else, as `a_settled_key_takes_no_more_disk_than_the_receipt_that_it_is_answered_with` checks, and neighbours share one proof.
The fault was that a full outbox said nothing, and [that is mended](../../bugs/gateway/pending-fills-the-outbox.md). A firm that pays so fast sets `--keep-hours` to how long its applications retry.

## What is left

- A key costs more as the index grows: 1.0 cores over 3 million payments, and 1.2 over 12 million. Nothing longer was measured, and a whole day at this rate would
  be 4 billion keys and 2 TB. Beyond about 100 million keys their Bloom filters no longer fit the cache.
- The outbox is on one machine. There is no standby, and no command rebuilds a lost outbox from the log.
