# Two assumptions that did not hold: a counter only rises, and liars leave room

## Noticing an old disk

A validator sends a counter ahead of its votes, and asks for it back at each start. An independent
review rolled a validator back while the one peer that remembered was cut off. By the time that peer was
back the counter had risen past its old value, the peer took the new one, and the evidence was gone.

- *Compare with the counter as it was at the start.* One more restart defeats it, and a liar could hand
  back a stamp of the current run to force a recovery.
- *Keep, for each peer, the last counter that it was sent.* A liar can return a higher one that was meant
  for somebody else, unless each peer gets a seal of its own: n seals and n messages for each step.
- **Name each run at random, and list the runs on disk.** A stamp is then on the disk's history or it is
  not, whatever the counter has done since. This was chosen (rule K2).

The evidence must also survive until it is read, so a peer gets no new stamp, and thus no vote, before
it has shown the old one. A first version asked for the stamp apart from the other questions of a
recovery. An older story then failed: with those answers lost, the recovery finished without them and
the next start recovered again. The stamp now travels in the answer that a recovery waits for.

A review of the fix found a way to turn it against an honest validator. If a new disk fails again just
after its first stamp has reached only a liar, the second recovery leaps to the same counter. The liar can
then show that stamp years later, and send a healthy validator into recovery. A stamp now carries the
validator's newest block, and is ignored once a later fence has taken effect. That also replaced a flag
which had covered only the time until the next restart.

The same review rolled back two voters in turn while only the liar had their newer stamps. Nobody honest
knows that anything was lost, so no protocol can notice it. An operator who restores a backup does know,
and the runbook now says to delete its journal, which forces a recovery.

## A chunk store that liars can fill

Chunks of unordered batches cannot be evicted. With a budget of 20 MB, liars filled the stores with
batches that they never had ordered, and the log halted. It stayed halted after they stopped, because a
full validator dropped *every* offer, also the empty one that would have voided those chunks.

- *Move unordered chunks to the archive.* Then voting depends on the archive on an ordinary day.
- *Reserve one batch for each lane, and share the rest.* That stays live with a small budget, but liars
  can take all of the shared part and slow every honest lane to one batch a block.
- **Refuse a budget that cannot hold every lane's allowance.** No lane can then take another's room, and
  there is no new mechanism at all. This was chosen. The error names the least budget, and the other way
  out, which is a smaller quota. The lab takes that way when a scenario asks for small chunk stores.

A store can still fill when its archive fails. The orderer now decides what to drop, and no longer the
network driver, so offers that add no chunk are always answered.
