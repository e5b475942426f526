# A restoration that stalled, and why it had to

A tester's fuzzer twice saw a validator never give the cue. Each time another had just lied about the coding of its batches, and then this one was put back on a backup from before the lies.
That is two faults among four validators. But did it explain the stall?

We ran the same story on real processes, with a wiped disk, three validators that only vote and one that downloads. Before the wipe we looked in every chunk store and archive for the holders of each slot.

| the lie | the liar's batches with one honest holder besides the wiped one | outcome |
| --- | --- | --- |
| `miscode` | 17, the first at slot 81 | it stood at slot 81, of which one chunk was left |
| `miscode`, again | 13, among them slot 93 | it stood at slot 93, of which one chunk was left |
| `bad-encoding` | none | the cue came |

A liar signs without keeping its chunk, and `miscode` gives some batches just k honest voters. If one of those then loses its disk, fewer than k chunks are left. The validator that downloads has judged the batch, but one verdict
is not f + 1 (R6). It may also have k chunks in its whole log, but peers get only its own chunk or a stand-in's. Nothing false is served, and the cue is rightly withheld. So nothing was changed.
