# Checking a run without keeping it

**The problem.** Three minutes at the target are 27 million transactions, and the longest scenario
has 76 GB of log. Clients and readers are on different machines, a record may take 400 KB a
validator, and most scenarios have few readers or none. The checker must still notice one saved
transaction that moved.

**Options**, weighed on paper:

1. *Trust the receipts.* They verify, so nothing can have moved. But that is the claim under test,
   and it says nothing of what a node serves after a wipe.
2. *A digest for each slot.* At 128 unpaced lanes that is 138,000 slots, and 1.1 MB for each reading.
   Nor can a client compute it: it knows only its own part of a batch.
3. *Ranges of (client, numbers, position).* Small for one client a node. With a crowd of small
   clients it is a line for each transaction.
4. *Sums.* Hash each transaction with its position, and add the hashes over 64 slots. Sums add up
   across clients and machines in any order, and their size does not depend on the load.

**The choice** is sums. Their weakness is that a log rightly holds more than the receipts do: repeats
after a failover, and whatever liars put in. So a machine also keeps its receipts' positions in
memory, and its readers sum what they find at just those. The audit after settling gives every
honest node a reader, whatever the scenario says.

| measured | |
| --- | --- |
| record of `third-slow-16`, overloaded, 230 s | 192 KB for all 16 validators |
| record of a made-up worst case: one followed validator among 128 unpaced lanes, 180 s | 317 KB |
| the lab's own process at 500,000 tx/s of 100 bytes, n = 4, with one follower | 1.0 core on average, 2.1 at most |

**Wrong guesses.**

- At first only the audit looked at the positions of receipts, and followers were trusted to cover
  the rest with whole sums. In the first overloaded run most stretches held a repeat, and only 58% of
  the receipts could be found in the log. Now one follower on each machine holds back its last 256 MB
  and looks at those positions too. With many machines, receipts on a machine that has no follower
  are still confirmed only by the audit's sample and by stretches without repeats. The report says how
  many that is.
- Lag was first counted from the nodes' statuses alone, and a status that took over 0.9 s was dropped.
  If no node answers, all then seem level. Now what clients have saved also shows how far the log is,
  and late answers count.

**What it cannot see.** A fork that lasts less than 64 slots at the very end of a follower's reading,
and is gone by the audit. Damage in a part of a long log that no sample touches, at a node with no
follower. A stale read that misses only what *another* machine saved in the 1.5 s before.

**Transactions that describe themselves.** `readable_p99_ms` and `repeated_share` need a reader to know
when a transaction was due and whether it has met it, without a table of all of them. A plain tag
would make the load compressible. So a transaction is its tag, encrypted with AES.

**Plots** are SVG written directly, in whole pixels and relative steps, because results are kept in the
repository. The page for 16 nodes and 230 s, with its eight plots, is 53 KB.
