# A lost journal or a rollback forgot a former witness

**Found by** an independent test of the witness, on real processes.

**How it showed.** Two of four validators changed their witness while the former was away, and were then rolled back to 0.3.0 and upgraded again. The former came back, and nobody retired it.
It later vouched for backups from the day of the change, and the log forked. A lost journal or a new disk did the same.

**Cause.** [Only the journal listed former witnesses](former-witness-was-not-retired.md). 0.3.0 drops that list when it rewrites the journal, and the runbook for a backup deletes the journal.

**Fix.** The list has left the journal. The file `witnesses/list` in the data folder names the present witness and each former one. The present witness lists the former ones too, under the archive key's MAC.
Both are written before the first stamp goes to a new witness, and a start takes their union. So either the disk or the witness may be lost.

| option | verdict |
| --- | --- |
| Keep no list, and do not vote before the former witness is retired. | A witness is often replaced because it is dead. That would need `--moved`, after which nothing would retire one that comes back. |
| Only a file on the disk. | A new disk would forget. |
| Only a list at the new witness. | Nothing would know the former if the journal is lost before the change, or if that witness is lost. |
| A file beside `node.toml`. | That folder may be read-only, and is lost with the machine. |
| **The disk and the witness.** | Chosen. |

A validator without a journal now also refuses to leave a bucket that was its witness. `--moved` is not for such a disk, so the refusal names the lists to delete.

**What it costs.** A start reads one more file or object at its witness. A change of witness writes each list twice. The journal's groups are one byte shorter.

**What is left.** A validator that gets an empty disk and another witness at the same time has nothing that names the former. Its files are the same wherever that was, so it cannot retire it.
Peers could keep the address, but that tells other firms about its mounts and buckets, and a new machine seldom reaches the old one's folder. The former vouches only for the disk as it was at its very last vote.
`a_witness_that_is_replaced_together_with_the_disk_is_retired` is expected to fail.

**Tests.** `a_former_witness_is_retired_though_the_journal_was_lost_meanwhile`, `a_former_witness_is_retired_though_the_disk_or_the_new_witness_was_lost_meanwhile` and
`a_validator_without_a_journal_does_not_leave_its_bucket_unasked_either`.
