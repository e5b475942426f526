# A handle that cannot reach the archive

**The problem.** The manual promised that no vote, payment or start waits for the archive. Each caller kept that promise by choosing the right one of two methods, or by passing a flag.
Independent tests found three callers that had chosen wrongly, and reading found three more.

| option | why not, or why |
| --- | --- |
| Mend the six callers. | The next caller has the same choice. |
| A token that each waiting method demands. | It is the strictest, but nearly all of the store's own code waits by right, and would pass the token through every function. |
| A mark on the thread, which makes the archive fail at once. | It catches every path, but only at run time, and the store knows no threads. |
| **A second handle, `AtHand`, with no waiting method and no way back to the `Store`.** | It was chosen. The orderer, the feed, the follower, the check of a signed batch, receipts and order proofs hold only that. |

Code that serves both kinds of caller, such as the listing of a chain, takes a `BlockSource`. The port gets the waiting one only from `Reader::on_blocks`, together with a turn at the archive's eight threads.

**A wrong guess.** The turns seemed sound, since each read of an old slot took one. But "old" meant below a slot that maintenance noted from the last archived block's row, and that row can be in the archive. After a start with a hung bucket it stayed zero, and no read took a turn.
It now comes from the first block on the disk.

**What the type does not cover.** The commit thread and a start need the `Store` for writing. Reads of leaves and of the tree get it too, and take a turn by their slot. Tests cover these with an archive that hangs.
A start still needs the archive if its disk is full, since only thinning makes room.
