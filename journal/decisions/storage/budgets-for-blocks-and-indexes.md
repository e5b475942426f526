# Budgets for the blocks and the indexes

The code is `crates/store/src/blocks/archived.rs`, `index.rs` and `log/old_rows.rs`. [storage.md](../../../docs/storage.md#budgets) says what it does.

## The problem

After [the catalogue](a-catalogue-for-the-archive.md), three things on a disk still grew for ever: the blocks, their index, and the log's index with its tree. Among 128 validators that is up to 23 GB a day, and no bucket took any of it. Every search after a loss read all of it too.

## Who may wait for an old block

Ordering reads old blocks to ack them for peers, and retrieval to download old slots. Both do so on their own threads.

| option | why not |
| --- | --- |
| Every read waits for the archive. | A peer could stall a validator's votes for 30 s by asking about an old block while the bucket hangs. |
| No read waits, and each miss is fetched in the background. | A search by halves would take a pause of maintenance for each step, and a dozen callers fail at their first miss. |
| **Reads wait, but the two state machines and a payment ask only for what is at hand.** | Chosen. They already took a failed read for "ask again", so no rule changed. The client port waits in the four turns that it has for the archive. |

The payment was found late, by reading. A carrier looks up the account's last batch before it takes a new one, and after an idle weekend that batch is in an archived block.

## Where the rows go

| option | why not |
| --- | --- |
| Drop a row with its segment, and take the leaf from the pack. | An attestation needs all leaves of a block, so each signer would read the whole log from its bucket for every late reader. Packs without tags need their rows, and the tree would need a scheme of its own. |
| Punch holes into the one file. | Its length still grows, and so does every backup of it. |
| **Cut each table into pieces, and archive a piece with an HMAC.** | Chosen. One mechanism serves all three tables, and a lost piece is a run of damaged rows, which each table already repairs. |

A repair rewrites an old row, for blocks under the lock that votes need. So a write never fetches a piece. It leaves a sparse file, which is read first and is united with the archive's piece when it leaves again.
A start and each checkpoint need the roots of the tree's largest subtrees, which are its oldest nodes. Those 64 hashes at most stay in the list of losses.

The first plan split an earlier release's long files at the first start. That takes time in proportion to the log, and would copy junk over good rows. Now the first file may simply be longer than a piece, and it is cut from its end.

The default of 32 GB comes from the gateways. One on an empty folder lists its account's batches of a whole retention, which is a day of blocks. The first guess of 1 GB would have had each such start read 18 GB from a bucket.

## A start at ten times the packs

Four validators ran as processes, with `whole_log_mb = 18` and `blocks_mb = 1`, and one of them had its archive in MinIO on the same machine. It was killed and started three times at each age. All data was on tmpfs, and the run had a high priority on a machine with a load of 300.

| | young | old |
| --- | --- | --- |
| packs of the log | 739 | 7,517 |
| archive | 241 MB | 1,735 MB |
| slots, and blocks | 2,315 and 1,483 | 23,749 and 14,484 |
| `blocks/`, and `log/` on the disk | 0.77 and 13.7 MB | 0.94 and 14.9 MB |
| from the start until it votes | 0.15, 0.16, 0.18 s | 0.18, 0.16, 0.13 s |
| its peak memory by then | 62, 59, 63 MB | 56, 54, 54 MB |
| until another disk may be replaced | 9.8, 10.0, 9.8 s | 9.7, 9.4, 9.7 s |
| its peak memory by then | 110, 107, 109 MB | 108, 110, 108 MB |
| reading the first entry | 1.1 s | 2.1 s |

The old archive has three folders, so the sampling of more than 16 is shown only by the store's tests. The second of the last row is the second try that an ack on an archived block takes.

The two columns are two validators of one cluster. The first could not keep up with the load through MinIO: it put about 20 packs of 280 KB a second, and its chunk store filled. So the old archive grew in a folder, and was then moved to the bucket as the manual says.
Each upload lists its folder first, which takes a request for every thousand packs there. That is the likely cause, and it was not traced.

## An archive of c7995528

That release ran four validators and a mirror on MinIO, until it had 18,178 slots in 11,882 blocks and 748 packs. Two validators downloaded the log, one of them into a folder, and two only voted. It was then cut over, and started with `blocks_mb = 1`.

All four gave the cue 10.7 s after the start, having received under 40 KB from their peers. None of the 748 packs was put again. A validator's `blocks/` fell from 10.1 to 0.7 MB.
With the mirror and one validator killed, another rebuilt all 18,356 entries from the old packs, and they were what c7995528 had printed. `fsck` passed at all five.
The mirror proved the first 3,220 slots in about two minutes. An offline mirror then served those from MinIO, and failed at the next.

## What is left

- The blocks' budget is soft while the archive is down, since agreement is what frees all other room.
- Bit rot in archived blocks is found at 0.5 MB a second, and holds up no disk's replacement. Every node has each block, so one sound copy is enough.
- A peer that asks about scattered old blocks can make a validator fetch up to eight packs in each step of maintenance.
