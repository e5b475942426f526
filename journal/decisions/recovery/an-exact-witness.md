# An exact witness

*A part of this design is superseded. See [Two writes of the witness](two-writes-of-the-witness.md).*

**Every validator has a witness, and no vote leaves before the witness has its stamp. A witness that has lost its note vouches for nothing.** This reverses the main choice of [the-witness](the-witness.md).

## The problem

Independent tests forked the log of four real validators in eight ways, with no liar. Each put two disks back. The witness was optional, it trailed by a second, voting went on through
its outage, and an empty one was believed. The guarantees listed most of these under "what no protocol can do", which was false: they were our choices.

## The options

| option | verdict |
| --- | --- |
| Recover at every start. | A restart of all, or of one beside f dead ones, would wait for ever. |
| Write the witness and the journal at the same time. | It hides the witness's delay. But a crash can leave the witness one group ahead, which looks just like a backup from before that group. A power cut of all would then need the operators. |
| Lease ahead: the witness holds a bound on the instances that may be voted in. | It needs a write only now and then. But a disk inside the lease may or may not be the newest, so every crash would need a recovery. |
| Keep the records themselves at the witness, as a second journal. | It is exact and parallel, and would even mend an old disk. It is a second store with its own faults, and the chunks would still be lost. |
| A thread of its own between the sync and the release. | By arithmetic it gains little: a step waits for the rest of one write and a whole one at each stage, or once for their sum. It was not built. |
| **Write the witness in the commit thread, after the sync.** | Chosen. All steps that arrive meanwhile share the next sync and the next write. |

## Decisions

**A failed write is a failed commit.** The orderer is dropped, the validator says `halted` and pages, and the next incarnation reads and judges the witness as a start does. So there is
no state "running beside a failed witness", and an unmounted or emptied folder needs no rule of its own. Our first idea was to let a running validator refill an emptied witness, since its memory
knows that it is the newest. But an unmounted folder looks the same. The validator would write to the bare mount point, and the true witness would later vouch for a backup of that moment.

**The journal says how far the witness has come.** Each group ends with the witness's place and the counter that was last covered. A new kind of safety record would have been simpler, but
0.3.0 takes a record that it cannot decode for damage, and a release must roll back. It passes over bytes at the end of a frame, and drops them when it rewrites the journal. That is the right
meaning too, since it does not keep the witness exact.

**A lost witness is treated like a copied folder.** The validator asks its peers for a horizon and records nothing, so one recovers unaided, and any number can be brought back by `--moved` or by a late mount.

**A disk that never had a witness needs all its peers.** [A first witness](a-first-witness.md) has the options.

**The former witness vouches at a change.** Believing a new, empty witness would hide an old disk, and distrusting it would stop a cluster that changes all at once. It is given the new one's first stamp,
 or it would vouch for a backup from the day of the change.

**Writes are conditional.** In a folder the note is a file's name, and a write is a rename, which fails if the old name is gone. In a bucket it is a put with `If-Match`. A process that is resumed from a snapshot of its
memory therefore cannot release anything new. We first planned to overwrite the file in place after reading it, which saves a commit of the file system's journal. But a snapshot can fall between the read and the write, and a power cut can tear the write.
A server that ignores `If-Match` fences nothing, and one that refuses it gets a read before each put, which leaves that gap. So does the first put after a start.

**The folder stays open.** At first each write opened it. The test in which all validators run out of descriptors then found them halted, where they used to go on voting.

**The default folder vouches for no copy.** It lies beside `node.toml`, so `cp -a` of a validator's folder takes it along. If it vouched, a default witness would be less safe than none was.

**A start waits for the bucket beside a default folder, and for at most 10 s beside a named one.** The first shares the disk, so only the bucket is off it. The second is exact by itself.

## What an independent test of this design found

| find | what we had wrongly assumed | now |
| --- | --- | --- |
| A snapshot from just after `--moved` voted beside an empty witness. | That the operator's word could be kept in the journal. | It is a note at the witness. |
| A witness that was copied to its new place still vouched in the old one. | That the former needs asking only if the new one is lost. | It is always asked, and always retired. |
| A failed commit while the note moved left the validator halted, since the reopening waited for the witness and the witness for the store. | That the note had to be moved before the first vote. | The first vote's stamp moves it, and reading writes nothing. |
| A former witness that hung for 10 s was never asked again. | That it would be dead for good. | Its answer counts whenever it comes. |
| The bucket's trailing note vouched for a copy. | That a clean stop's last note was evidence, though an outage leaves the same. | It vouches for nothing. |
| After a rollback with a snapshot, 0.3.0 found no note and voted. | That its note could be renamed. | That note stays, and is renewed at each start. |
| A server that refuses every `If-Match` halted its validator. | That 412 means another writer. | The object is read, and decides. |

A second test then broke the retiring, which at that time deleted the former's note. An empty folder is consent for a disk from before its first witness, so we had made the very case that we feared.
`--moved` and a kill skipped the deletion, a deletion that hung halted the validator, and a former witness that was mounted late was not read again. Retiring now writes a later stamp, on the former's own thread, before the journal forgets that witness.

A third test broke a shortcut. The promise check dials through addresses of its own, so we had let the cluster file alone say what is on loopback. A cluster from `dev` that dialed other machines then ran with no real witness. We undid that, and the check sets `same_disk`.
It also showed that `--moved` still skipped the retiring. That was the second exception, so [the journal now lists what is left to retire](../../bugs/recovery/former-witness-was-not-retired.md).

## What it costs

A validator whose witness is out of reach is down. One whose only witness is a bucket stops with that bucket, and makes a put for every sync.
If more than f witnesses are lost together, the log waits for the operators. [The cost of the fixes](../../measurements/what-the-fixes-of-0.3.0-cost.md) has the measured delay.
