# How late proposals get in

**The problem.** A common subset closes when q proposals are in. A validator on a slow link can miss
every one, and slow proposers must not be starved.

**Options.**

1. *Propose it again in the next epoch*, as HoneyBadger does. The slow validator spends its thin uplink
   on the same bytes over and over, and is late each time for the same reason.
2. *Link it in afterwards*, as DispersedLedger does: each proposal reports what its sender has seen
   finish, and the (f+1)-th highest report counts. The reports are inside the batches, so the order
   cannot be known without downloading them.
3. *Leave it where it is.* A certified batch stays at the tip of its lane, and whichever later cut
   reaches it takes it, with everything before it.

**The choice** is the third (rules L1 and O1). It needs no mechanism of its own, and a batch is dispersed
once. The price is that a position is (slot, index), not a running transaction number: numbering
transactions would need to know which batches are invalid, and so would need the downloads.

**One case does propose again.** A validator that may have forgotten part of its lane opens a new
generation, and the unordered batches of the old one become void. It seals their bytes again. The
awkward case is a validator that *jumps* over blocks: it sees that its lane's tip has passed a batch,
but not whether the batch got a slot. Sealing it again at once would be safe, and would put its
transactions in the log twice nearly every time. So it waits for the skipped blocks, and searches them.
