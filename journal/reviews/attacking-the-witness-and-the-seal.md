# Attacking the witness and the seal

**An independent test of [the witness's succession](../decisions/recovery/one-witness-at-a-time.md), [the export's seal](../decisions/clients/sealing-the-export.md), tokens and `submit`'s flags.** One runbook forked the log, and two steps of the witness's proof were false.
The tester was a model that had written none of this code. It read the code, and then tried two ordinary things together.

## What broke

| two ordinary things | what happened | the rule now |
| --- | --- | --- |
| A disk is moved by the runbook, and the new machine has a witness volume of its own at the usual path. | `--moved` took the empty folder for the witness. The former machine kept a disk and a witness that fitted each other. Four founders off loopback were moved so, and then started on their former machines: 5 of 5 positions got two receipts. | `--moved` is about the disk alone. Beside an emptied witness it is refused until `--gone`, and the manual has a runbook for a move. |
| A witness is named in a second spelling, and the process dies during the change. | The start retired the witness under its first name, which erased its links to the others. After the crash nothing led to the witness with the newest stamp, which went on vouching. | A former witness that shows the lineage which was just stored is retired last. |
| A place that was declared gone gets a new volume and is the witness again, and an old copy of another witness is used later. | The copy still took that place for gone, so the start neither read nor retired it. Only the background look for gone witnesses would have, if the place was in reach. | A lineage names the place where it was written, and a copy takes no witness for gone. |
| The data and the witness are on two partitions, and a cloud snapshots the device. | There was only a warning. | A start refuses it. |
| A witness that c7995528 accepts is now refused, and the cluster is cut over. | The validator learnt that after the handover, from which there is no way back. More than f of them would have stopped the log. | `tidelog witness --check` runs beside the old release, and `charter approve` makes the same check for a cut-over. |
| A partition is created after the seal, and an early dump is loaded into it after a `TRUNCATE`. | The load had no rows, so no guard fired. | The exporter has a function of the owner add the guard for statements before it writes there. |
| An empty partition has one of its two guards disabled. | It passed for a new partition. | A new partition needs both guards. |
| `pg_restore -t` of a dump of 0.3.0, and then `adopt`. | Nothing named the missing trigger, and rows passed it by. c7995528 had noticed that in a running exporter. | Where no list of triggers exists, a missing primary key shows that the restore has left them out. `adopt` then needs `--triggers-checked`. |

The first was shown on real processes, and the next two on the real gate in `crates/node/tests/node/succession.rs`. The random histories there had missed them: they had one name for each place, and the third takes five particular events in order.

### Options that were passed over

- **Keep the warning for volumes of one device,** since they are usually snapshotted one by one. A rule can see this case, so it may not be an assumption. The price is that a machine with one disk needs a share, a bucket or a second device.
- **Check the witness in `charter wait`.** That command has no `node.toml`, and gateways run it too. A cut-over needs n − f approvals, so a check there also shows that enough validators can go on.
  `approve` may run where the witness cannot be seen, or without the bucket's credentials. It then only warns, since that shows nothing against the witness.
- **An event trigger for new partitions.** Only a superuser can create one. The function costs less: a new partition must belong to the tables' owner, or the export waits until it does.
- **Guess missing triggers from functions that no trigger uses.** A database may have such functions for any reason. The primary keys are the exporter's own, and come back in the same section of a dump as the triggers.

## What held

- Seven validators of c7995528 were cut over, two of them with their witnesses in MinIO 2025-01-20. The check refused those two while they voted on, and the old `fsck` did not mind the trial's object. Both changed to folders, and all seven voted after a `SIGKILL` at the switch, with no recovery.
  A backup of c7995528 was then exposed. An empty disk beside a note without a lineage waited, and went on after `--former`, which the page on upgrading had not said.
- Founders off loopback waited for `--first`, and went on without a restart.
- Two exporters with the least rights raced under load on a partitioned table, through `VACUUM FULL` and `REINDEX` of the whole database, new partitions, and ten restores of dumps: with `--clean`, in parallel, and of data only. One was killed after each.
  All 482 payments were booked once. A partition of another owner held the export up until it was handed over.
- Tokens and `submit`'s flags were only read, and no fault was found. A client can still show a founder's bare token to another node that the user names. Only that founder's port admits it, and `tidelog token` makes none such.

## Verdicts on the proofs

**One witness at a time: it holds after two repairs, and with two points made exact.**

- Step 4b assumed that a former witness and W are different places. The claim about copies assumed that a place which is gone stays so. Both are repaired above.
- "A copy links to its original" needs the two to have different names. A copy at the same path of another machine or volume has the same inputs as the original, and cannot be reached. So it is a witness that is put back, and the guarantees and the manual now say so.
- L must be the last witness that took over, even if the process died before a vote left. So `--first` is true only if the validator has had no other witness.

**Why no rule can do more: it holds for what is left.** Each case has two histories with the same inputs, of which one must go on. Two things had come under the assumption that a rule could remove: `--moved` as a silent `--gone`, and two partitions of one device.

**What no rule can remove from the export: it holds.** In each pair the database and the log are equal. The restore of an old dump by `pg_restore -t` was not such a pair, since the keys differ, and nor was the empty `COPY`. Both now have rules.
A `TRUNCATE` that no statement follows, and the dropping of a partition, remain deletions, which are the owner's right.

Nothing else about witnesses, the export or tokens has moved into the assumptions of `docs/guarantees.md`.

## The tests that were replaced

Each was held against its successor. One check had been lost: that a restore of an old dump without its trigger is not let through. `a_follower_writes_nothing_after_a_restore_from_before_its_upgrade` asserts it again.
Four tests went with their mechanisms: the two of the rollback to 0.3.0, that of the former list's format, and the case of a reload that refused another prefix. The others are as strict as before.
This review has itself changed the set-up of `the_operators_word_for_one_disk_vouches_for_no_snapshot_from_before_the_first_start`, which now says `--gone` before `--moved`.

## Not tried

ZFS, logical volumes, and a newcomer off loopback. Volumes are found by the same walk of `/sys` as partitions, but through its `slaves`, which no test reaches.
