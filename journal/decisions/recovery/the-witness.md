# The witness, and folders that are copies

*A part of this design is superseded. See [An exact witness](an-exact-witness.md).*

## The problem

An independent review put validators' folders back with `cp`. With two of four, one position got two receipts. With all four, saved data was gone and no alarm was raised.
Rule K2 asks peers for the validator's newest stamp, and peers that were put back too, or that lie, know nothing. The runbook said to delete the journal of a backup, but a note is no protection.

## The options

| option | why not, or why |
| --- | --- |
| Recover at every start. | A recovery needs n − f others. Any restart beside f dead validators would wait for ever, and so would a restart of all. |
| Wait for more peers' stamps. | A vote goes only to a leader, who may lie. No number of other peers knows of it. |
| Write to a place off the disk before each vote. | It is exact, but puts a bucket's round trip and its outages on the path of every block. |
| **Write there once a second (X18).** | A vote waits for nothing. The last second stays uncovered. |
| **Tell a copy from its original (X19).** | It needs no set-up, and covers the commonest mistake. A snapshot of the device escapes it. |

We built the last two. [guarantees.md](../../../docs/guarantees.md#what-no-protocol-can-do) lists what remains.

## Decisions

**The journal names its own file.** It is replaced at every start and compaction, so a binding in a second file could not change together with it, and a power cut between the two would
make a validator a copy of itself. The draft is created first, its identity is written into it, and the rename keeps that. A copy is rewritten at its start like any journal, so it carries a flag that says that it is one.

**The time of birth comes before the inode number.** A file system may hand a deleted file's number to the next file, which after `rm` and `cp` can be the copy. The device's number is left out, since a remount can change it.

**A copy records no recovery until it has its horizon.** K3 has every other recovery recorded first. But all validators may be moved on one day, and more than f recorded recoveries end the cluster.
Nothing is lost by this, since the folder stays a copy. A stamp that shows it to be old is recorded at once, and `--moved` does not undo that.

**Only the disk's very last stamp vouches for a copy.** The design let any true stamp do so. But take a backup while the witness is out of reach, and put it back with `cp`: the witness's stamp is true and not ahead, so the copy
would vote at once, where with no witness it would have recovered. A witness would have made things worse. The price is that a folder which is copied after a crash under load needs `--moved` or a recovery.
`a_witness_does_not_vouch_for_a_copy_that_was_made_during_its_outage` shows the case.

**Every orderer waits for word of its witness,** even if that word is that there is none. A driver that forgets it then does not vote, which is the safe way to fail. The orderer hands out stamps to write
only after it has judged what was read, so no driver can overwrite the evidence.

**An unchanged stamp is written once a minute,** and not each second as designed, since buckets charge by the request.

## What went wrong

The first test of a waived wait put all four disks back and then let the witnesses answer one by one. The log forked: the first validator to hear its witness recovered from the three that had not yet.
That is what `wait = false` risks, and the documents name it.

Creating the draft early moved every later write of the store's fault tests by one, and one of them then failed for an older reason. A put to a folder archive that failed after its rename left an object that could be read
but was not durable. The next put now syncs that folder first.

## What an independent review found

It ran four real validators under load, and held every receipt against the log.

| tried | result |
| --- | --- |
| One disk or all put back by `cp`, `cp` onto the old files, `rsync`, `rsync --inplace` and `tar`, with no witness, a folder and a bucket, and killed four times while starting | 29 of 30 runs were right. In the other, all four had no witness, and a backup from the same incarnation was copied onto the old files. It forked, as the guarantees say. |
| Images of ext4, also without times of birth: a remount, power cuts, and all devices put back | Nobody recovered without cause. Witnesses exposed all four snapshots, and without witnesses the log forked. |
| Buckets that fail, hang, are emptied, forged or shared, and an upgrade with a move | Nobody recovered, and all went on once the bucket did. |
| A witness's folder on a frozen file system | **No alarm, for as long as it lasted.** Only a bucket's calls had a time limit. A call that lasts 10 s now counts as failed. |
| A witness's folder on a mount whose server is gone | **No start, even with `wait = false`, and SIGTERM was ignored.** The check that the folder is outside the data folder resolved its links. It now goes by the name, and so misses a link into the data folder. |

The simulator's `--old-disks` histories came from that review. With the witness ignored, 13 of their first 300 seeds fail. They are a family of their own, so that the other seeds keep their histories.

An upload that hung was given up after 280 s, since the S3 library shows no progress and a slow link had to be allowed for. A short limit that doubles would fail a slow link's first four uploads.
So the limit follows the speed of the last large upload, and is the old one at first and after a failure.

The same review swapped lists of payers at random among validators that it killed, beside a gateway for each list (M8). No two lists were ever in force. But **the gateway with the losing list
called keys saved that it had never paid**: its account's number was the other payer's, and it read that chain as its own. [Acks now cover the list](../../bugs/reading/reader-names-the-wrong-payer.md), which ends that for gateways and readers alike.

## A backup that is copied over the files

`cp -a BACKUP/. DATA/` keeps the journal's file, so the folder was no copy, and without a witness it voted at once.

| option | verdict |
| --- | --- |
| The journal's change time is later than its modification time | `chown` and `chmod` leave just the same, and Kubernetes runs them on every volume at a start. More than f such false alarms stop a cluster. A plain `cp` would pass. |
| The journal holds the time of its last write | It fails on `touch`, and on a clock that steps. |
| Replace the journal every second | It narrows the gap, and puts a rewrite and two syncs in the way of votes. |
| The stamp in an extended attribute | `cp -a` copies those too. |
| **The stamp in a name** | Chosen. Copying overwrites content and adds names, but removes none. |

The witness's thread renames an empty folder once a second, with no sync. A name is made only from a stamp that is durable, so it can never be ahead of a true journal, whatever happens to times, owners or the power.
A tool that also deletes newer names escapes it, as a snapshot of the device does.

## A trail that could not be read

The promise check took a starting validator's descriptors away, and it exited: the trail was the one read of a start that was not tried again. That broke G10 in `ordeal-4a` and `ordeal-7a` with seed 850741570.
Looking for a test, we found the opposite fault too. A failed `stat` counted as "no trail", so a read error could have let an old disk vote. Now only a missing folder means that, and the orderer waits
for an unreadable trail as it does for a witness (`a_start_waits_for_a_trail_that_cannot_be_read_just_now`).
