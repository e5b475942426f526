# Members that only vote

*A part of this design is superseded. See [Ending releases](../storage/ending-releases.md).*

**The problem.** Every validator downloaded the log, even one whose link could never carry it and whose firm had
no use for it. That spends its peers' uplinks, and raises lag alarms that nobody can act on.

Not downloading is one line. The difficulty is that downloading is also how a validator gets its chunks back
after it loses its disk (S7), and how everybody is released from them (C4).

**Restoring.** None of these was measured; they differ in what they risk.

| option | |
| --- | --- |
| Count it as restored at once | If such members replace their disks in turn, batches are lost. A story in the simulator fails with this. |
| Let it skip whatever is released | Unsafe. It may have signed that checkpoint in a life that it has forgotten, and others were released on its word. |
| Fetch only its own chunks | Only a holder of the whole batch can make one, and there may be none. |
| Always download the log once | Safe, and 3.2 TB for each day of the log, for the member that can least afford it. |
| Download, but stop if a quorum signs a checkpoint beyond the loss | Chosen (S8). |

A checkpoint that reaches the fence (K6) was signed after the loss, so it cannot rest on anything that was lost.
The validator cannot know whether one will come, and so downloads while it waits. Where n − f others read, that
ends at the next release. It needed no new message or record.

**No limit on their number.** The setting is each firm's own, so no rule could enforce one. With more than f of them
nobody is released, and their chunks go to the archive, as they do when nobody can keep up. Two costs remain, which
[operations.md](../../../docs/operations.md#only-voting) states: a lost disk then means a whole download, and the lost chunk of a liar's
unclean batch cannot be made up for at all. To lift the second, a restored validator would have to keep and serve k
chunks of each such batch until its release. That is not built.

**A wrong guess.** A test assumed that two such members of four rule out a release. They do not while one of them
is restoring, since it then signs what it has downloaded.

**Seen.** In `vote-only-16`, eight of 16 only vote, on 40 Mbps under a log of 60, and two of them are wiped. One run
with kernel links, on a busy machine:

| | |
| --- | --- |
| saved | 29,981 of 30,000 tx/s, with a p99 of 963 ms before the wipe |
| readable and verified at the others, p99 before the wipe | 1,215 ms |
| disk of a member that only votes, for a log of 675 MB | 171 MB |
| all restored, after the caps were lifted | within 13 s |

Four in ten of the simulator's histories begin with 1, f, f + 1 or all n such members, and any history can switch
them at restarts. 3,000 of those histories kept every promise.
