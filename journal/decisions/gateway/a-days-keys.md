# A day's keys

**A gateway now keeps a filter of all its keys in memory, at 2.5 bytes each, and writes its index on other threads. With 82 million keys its paying thread takes 5 µs for a payment, where it took 28 to 32.**

## The problem

Filters beyond 128 MB stayed on the disk, so from 64 million keys on, each new key cost a read for each older run. A firm with 20,000 payments a second would have fallen below that rate after 6 to 8 hours.
The paying thread also sorted and synced each closed segment, read each merged run's filter, and deleted files of gigabytes.

## The roofline

20,000 a second for 24 hours are 1.73 billion keys.

| | floor | built |
| --- | --- | --- |
| disk | 44 bytes a key, for its hash, its content's hash and its position: 76 GB | 90 bytes, since `links/` and `keys/` each have them: 156 GB. That copy is what lets a damaged index be made again without the log. |
| memory | To read the disk for one new key in 3,000 takes log₂ 3,000 = 11.6 bits a key: 2.5 GB | 20 bits: 4.3 GB. Twenty runs with a filter each cost 4.3 bits of that. |
| a new key | one cache miss, about 0.1 µs | two misses for each of about 20 runs |
| a start | reading the filters | the same, and the first record of each of 9,000 segments |

No memory at all would mean a read for each new key. That is 100 µs on a local disk and more on a network's, so the memory has to grow with the keys. `--disk-mb` bounds it.

## Options

Only the last was built. The others were rejected by arithmetic.

| option | why not |
| --- | --- |
| Keep the Bloom filters, and hold all in memory. | At 1 error in 700 for each of 20 to 45 runs, 3 to 6% of new keys still read the disk, on the paying thread. |
| Map the filters. | It takes unsafe code, a bad sector becomes a signal, and the errors stay. |
| One table of fingerprints for all keys | It has one miss. But it cannot grow without reading every key, so a small firm would pay for the whole `--disk-mb` from its first day. |
| Binary fuse filters | They have 18 bits and the same errors, but three misses, need all keys of a run at once, and do not say where the entry is. |
| **An Elias-Fano code of the sorted hashes** | It errs once in 65,536, is built while a run is written, and gives the entry's number, so a hit reads one page. |

Runs were merged four at a time, so the largest could be a quarter of what the folder allows. They now go on in pairs, which leaves 13 to 26 large ones.
The run's format has changed. An earlier folder's runs count as damaged, and are made again from `links/` at the first start.

## What was measured

`cargo test --release -p tidelog-gateway --test folder -- --ignored --nocapture lookups_and` fills a folder of 6.4 GB with 64 million keys, on a virtual AMD EPYC and ext4.

| keys | runs | a new key | the same, one run after another | a key that it has | adding a key | the longest pause |
| --- | --- | --- | --- | --- | --- | --- |
| 8 million | 7 | 0.5 µs | 0.4 µs | 7 µs | 0.20 µs | 13 ms |
| 32 million | 13 | 1.0 µs | 1.1 µs | 9 µs | 0.19 µs | 2 ms |
| 64 million | 21 | 1.9 µs | 2.1 µs | 10 µs | 0.23 µs | 3 ms |

That is one run on a quiet machine, which added 1.6 to 1.9 million keys a second, with the entries in the kernel's cache. A start took 0.29 s with the index dropped from that cache. Three runs on a busy machine took 1.7 to 4.7 µs for a new key at the end.
We had expected 0.4 µs from overlapping the misses. A run costs 0.09 µs either way, and our guess is that the walks of the nested page tables do not overlap.

The largest run is a fixed part of the folder, so the number of runs does not grow with its size, but for one more level of small ones at each factor of four. A day's folder thus has about 25.
Its filters are 27 times as large, and miss the caches of the page tables more often. That was not measured. A start grows with the filters, which gives about 9 s.

Real processes paid 82 million keys of one byte through a folder of 8.8 GB in memory, at a load of 70 to 260. The paying thread took 1.9 µs a payment at 20 million keys and 3.0 to 3.8 at 70 to 82 million, where it took 15 to 32.
The gateway had at most 535 MB of memory in the samples that we read, and restarted in 0.35 s.

## Two traps

- A merge leaves out the keys that are forgotten. The label that says so used to be written at once, and is now queued. A power cut could have left the merged run beside the old label and journal, whose pending keys would then have been paid again. So a merge first makes the queued writes.
- A link and its batch are now synced side by side, so a payment waits for two of the gateway's syncs in a row and not three. A power cut can then keep the link and lose the batch, whose receipts a gateway that may not read could never give.
  Nobody has been answered at that point and the journal still has the batch, so a start cuts such a link off.

The other two syncs stay. Without the journal's, a lone gateway could not recognise its own batch after a power cut. Without the link's, a key that was answered as saved would be pending again, and its receipt could change.
