# Fuzzing the parsers of 0.4.0

Every parser that is new since c7995528 was held against the targets in `fuzz/`. Three groups had none, and got one each. [The first runs](first-fuzzing-runs.md) describe the older targets.

| new input | target |
| --- | --- |
| sealed envelopes | `sealed` |
| the text of a time, timestamps and deadlines | `timestamps` |
| proofs of a key at a port, and PKCS#11 URIs | `keys` |
| a mirror's archive, as an offline mirror reads it | `archive_copy` |
| a charter's extension; the messages of shards and relays | `charter`; `messages` |
| parties, mirrors and shards in the cluster file | `cluster_file`, whose text had none of them before |
| a gateway's new requests and headers, and the receipts, disclosures and statements that it judges | `gateway`, which is new |
| a gateway's label, journal, and index with its filter | `folder`, which is new |
| the catalogue's root, archived blocks and rows, the bookmark, packs' names, and a shard's store | `archives`, which is new |

These have no target. The witness's notes, and the catalogue's pages and root in the archive, are decoded only after their MAC or hash has been checked. `view.keys`, the exporter's table names and an HSM's answers come from the operator's own files and devices.

## The runs

Each ran under libFuzzer's limit of 2,048 MB, and none took more than 241 MB. `gateway` also aborts if one request takes 64 MiB. The machine was overloaded, so the slow targets saw few inputs, and longer runs may find more.

| target | minutes, over all processes | inputs | finds |
| --- | --- | --- | --- |
| `sealed` | 3 | 3.8 million | none |
| `keys` | 3 | 3.6 million | none |
| `archive_copy` | 3 | 443,000 | none |
| `cluster_file` | 3 | 63,000 | none |
| `timestamps` | 3 | 2,300 | none |
| `gateway` | 13 | 9,600 | none |
| `folder` | 13, and 10 after the fix | 16,000 and 8,000 | one |
| `archives` | 18, and 14 after the fix | 3,400 and 4,900 | one |

## The finds

Both need a file that is wrong and has right checksums, so chance does not cause them.

| find | fix | test |
| --- | --- | --- |
| A gateway aborted at a look-up if the groups of a run's filter were out of order, or reached beyond its entries. | Such a run counts as damaged, and is made again. So does one whose head has more entries than room. | `a_filter_whose_groups_reach_beyond_its_entries_or_backwards_is_refused` |
| The scrub asked for a row with a huge number, and its offset overflowed. | A row that no file could hold is missing. | `a_row_beyond_all_pieces_is_missing` |
