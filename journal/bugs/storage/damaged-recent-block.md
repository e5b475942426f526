# A damaged recent block halted the log at the next restart

## How it showed

In an idle cluster of four, one bit flipped in a recent block on two disks in turn. Each time the damage was met, and `status`
then named nothing to restore, repair or fetch. After a restart both validators were `recovering`, and so the log had halted for good.

## Cause

A start needs the last W blocks with the proofs of their decisions. Backfilling repaired a block without its proof, and the
newest block was neither fetched nor named. The next start took that for a lost disk.

## Fix

The block store remembers which of the newest blocks it found damaged, until they are written with their proofs. Ordering has
those blocks in memory, and writes them again at its next poll, which comes within 4 s. Until then `status` says
"it is repairing block N". A peer's copy can no longer be written over one with a proof that was stored a moment before.

That left the damage that only a start finds: two of four validators with one bad bit each still halted the log. Such a start has forgotten no vote.
So it now keeps its journal, and fetches its last W blocks as a fast-forward would before it takes part (K2). It recovers only if
q others take part and none sends them.

## Test

`repaired_blocks.rs` among the simulator's stories damages each of the last five blocks and an old one, and restarts each
validator at the moment at which it says that it is sound.
Another story damages two stopped validators at once.
`lost_head.rs` in `protocol` shows that such a start gives no vote early, and contradicts none afterwards.
A third story damages a validator amid its votes. An independent review added such damage to 3,100 drawn histories, within f:
6,076 starts fetched their blocks, 17 recovered instead, and every promise held.

## Cost

Such a start needs acks on its head from f + 1 peers, and is impaired until then. With more than f faults it can wait for good, as a recovery would.
