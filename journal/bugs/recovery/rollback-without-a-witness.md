# A rollback without a witness left a note that vouched for a backup

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** Three of four validators were copied, rolled back to 0.3.0 with their earlier `node.toml`, and saved a transaction. Two then returned to their copies and this release.
They voted at once beside the fourth, and the transaction was lost.

**Cause.** Without `[witness]`, 0.3.0 never touches the note. That still had the copy's last stamp, and so vouched for it.

**Fix.** While the cluster's protocol is one that 0.3.0 speaks, a copy needs [the word of all peers](../../decisions/recovery/a-first-witness.md) besides that of its witness, or else it recovers. A rehearsal is spared that, as at a first start.

The first version had this rule in the orderer, for rehearsals too. Nine of the simulator's 300 histories of old disks then failed. Its checker takes any validator that asks for a horizon to have lost its memory,
though the last peer may still vouch for a sound copy. All 300 passed when it made that exception, which we did not keep. The rule now stands beside that for a first start, which the simulator does not run either.

**What it costs.** Before protocol 4, a moved folder recovers while a peer is away, and needs `--moved` if fewer than n − f others vote.

**What is left.** A snapshot of the device is no copy. Its disk and its witness are just as after a plain restart, and a restart cannot wait for all peers. We cannot change what 0.3.0 writes.
To make 0.3.0 refuse the folder would end all rollbacks. `a_snapshot_from_before_a_rollback_without_a_witness_does_not_vote` is expected to fail.

**Test.** `a_copy_needs_the_word_of_all_peers_while_0_3_0_can_run_the_cluster`.
