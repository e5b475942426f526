# A lost log

**The problem.** The guarantees let an operator replace the next disk once `status` has nothing to
restore. Holding that sentence against the code showed that the count began only with a recovery or
with damage in the chunk store. But the chunk store deletes a chunk once the whole log has its batch, so
a validator that loses its log and nothing else has lost chunks too. The outside check got a fault for
it, `lose_files`. A validator without its folder `log` said `voting`, with nothing to restore, while it
held 91 of its former 907 slots.

**Options.** None was measured; they differ in what they miss.

| | misses |
| --- | --- |
| Count damage under `log/` as a loss of chunks, and recover by K6 | The start that notices writes a new, empty log. If it then fails or is killed before the first commit, the next start finds nothing wrong. It also fences a validator whose unordered votes are all good. |
| Note the log's length in the chunk store's manifest, when chunks are deleted | What the validator has signed checkpoints for since the last segment was begun. |
| Note it in the journal, with commits that are made anyway | What was retrieved after the last commit. |

**The choice** is the last. It costs a few bytes a commit and no sync. A start that finds the log shorter
than the journal says raises the figure to the end of the newest block, which covers what the last commit
missed. If the journal is lost as well, the validator recovers, and K6 applies as before. Slots that are
known to be damaged now count too, so that one figure tells the operator when to go on.

A loss in the archive is still noticed only when a slot is read, as [storage.md](../../../docs/internals/storage.md#faults)
says.
