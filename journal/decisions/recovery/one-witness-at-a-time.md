# One witness at a time

**A validator votes with a witness only after it has retired every other. Where it cannot know the others, it waits for an operator's word, which is kept at the witness and is used once.**

## The problem

[A witness](an-exact-witness.md) vouches for the disk that has its last stamp. A validator started a new witness by itself, without knowing that no other still vouched for one of its disks. Four forks were known, and each had been called impossible to fix:

1. All validators were put back to their founding folders, and all witnesses were emptied.
2. A validator got an empty disk and another witness at once, so nothing named the former.
3. The former witness was out of reach, and the validator went on without retiring it.
4. 0.3.0 voted without a witness after a rollback. That went with the rollback itself.

Two more were shown on real processes, in which a check passed that should have failed. They are at the end of this page.

It is true that the histories look the same. The mistake was to assume that the validator must go on unaided in both.

## The options

| option | verdict |
| --- | --- |
| Register each new witness with n − f peers. | Those peers can be put back too, so f liars and two old disks still fork. It also tells other firms about mounts and buckets. |
| Ask for the operator's word only before a witness's very first note, and keep the lists of former witnesses. | This was the plan. Trying to prove it gave the four counterexamples below. |
| Keep the word on the disk. | It would stay good in every backup. |
| Ask for a word at every change of witness. | It is safe, but a command that routine work needs ends up in scripts, and is then false one day. |
| **Each witness keeps links to the others, and a start follows them.** | Chosen. A plain change needs no command, and the word is left for what is really unknown. |

### What the plan missed

- **A backup returns to a retired witness.** That witness exposed it, so the validator recovered, and then used that witness again. The successor went on vouching for the newer disk. A retired witness must name its successor.
- **An emptied witness is a new one.** It may have been retired before it was emptied, or be a bare mount point. So a validator no longer recovers unaided beside an empty witness.
- **A note is no sign of being in charge.** A bucket has a trailing note beside a witness folder, and `aws s3 sync` or `cp` copies notes. Beside an empty disk, either passed for the witness, and the true one was never retired.
- **A true "it is gone" could fork.** An old copy of the gone witness then vouched for a disk of the same age. After that word nothing vouches until the validator has recovered.

Each has a test in `old_disks/succession.rs`. Writing the proof then showed two faults in our own first version, both behind a crash in the middle of a change.
A witness that lost its note just then did not count as having lost one. And a new witness stored the former one's list of gone witnesses before it had taken over, so that list could outlive its truth.

## The rule

A witness keeps a *lineage* beside its note. Its *links* are the place where it took over, the witnesses that it has yet to retire, and its successor. A start with the witness W does this:

1. It reads W, and every place that the links of W and of the disk lead to, in any number of steps. Call those others C. It waits if one cannot be read or has no lineage.
2. If W has never taken over, it waits if any of C links to W, since W has then lost its lineage. It also waits if C is empty and no operator has written a lineage at W.
3. It judges the disk by all these notes. None vouches if an operator has declared a witness gone since the last stamp, or if one of them has lost its note.
4. Before anything leaves, it (a) links W to all of C, (b) gives each of C the new stamp and then makes W its only link, (c) gives W the stamp, and (d) drops the links of W.

## The proof

Assume that only one process at a time runs with the validator's key, that no witness is put back, and that each word is true when it is taken up. Witnesses may be emptied, copied, damaged or out of reach.
Disks may be put back, copied or lost at will, and a process may die between any two writes. Let L be the last witness that has taken over, so that it was written before the last thing that left the validator.
[An independent review](../../reviews/attacking-the-witness-and-the-seal.md#verdicts-on-the-proofs) has checked this proof, and repaired two of its steps.

**Claim.** From every place P with a lineage, the links lead to L, or to a place without a lineage, or to one that was declared gone.

While nothing has left, there is no L and nothing to forget. The claim then survives each event:

- *A lineage is lost.* A path through that place now ends at a place without a lineage.
- *A witness is copied.* The copy links to its original, and has the original's links. It takes no witness for gone, since that place may be in use again. A copy under the same name counts as put back.
  A copy of a retired witness needs no link to its original, since the claim holds for its successor.
- *A word is given.* `--former` links to L. `--gone` names L, or L has been named before it. `--moved` copies the links of the newest disk, which include L. `--first` says that there is no L.
- *Step 4a.* If W had a lineage, its new links include all that the old ones led to. If it had none, step 2 has shown that C is not empty, and that no path from C ends at W. Step 1 has shown that none ends at another place without a lineage.
  So the links from any member of C lead to L, and W now links to all of C. A path that ended at W goes on to L.
- *Step 4b.* A path through P now goes on to W, which links to all of C, and so to everything that P linked to. If P is W under another name, this erases those links, so it is retired last, when all others have the stamp and lead to W.
- *Step 4d.* Every path that reached the former L reaches W, since L was W or has been retired. W has the newest stamp and takes the place of L. If L was gone, the paths that ended there still do.
- *A gone witness comes back, and is retired late.* That only adds a link.

**So a start reads L, unless L is gone.** It starts from a lineage at W or from one in C, and it waits at any place without a lineage that was not declared gone. Then one of these holds:

- L has its note, which is at least as new as all that has left. A disk that lacks that stamp recovers (K2).
- L has lost its note. Its lineage says that it has had one, so nothing vouches.
- L is gone. The word has set a mark that only step 4d clears, which comes after a recovery or after `--moved` for this very disk. Until then nothing vouches.

In each case a disk that has forgotten a promise does not vote before it has recovered. ∎

`crates/node/tests/node/succession.rs` holds the real code against this claim, in 500 random histories of these events, without `--moved` and the late retirement.
We took out eight parts of the rule in turn. Without seven of them, a history trusted a disk that lacked a vote. Without step 4a, one waited for ever.

The process that is resumed from a snapshot of its memory is outside the first assumption. Step 4b stops it all the same, since its next write finds another note.

A note of c7995528 has no lineage. It gets one if the journal names it and the disk has its stamp, because that release too gave a later stamp to a witness that it retired.
A witness that c7995528 has left unretired is therefore like one that was declared gone, and the changelog says to delete its note.

## Why no rule can do more

A validator decides from its disk, its configuration, the places that it can reach, and its peers' messages. Split the peers into three sets of f, called A, B and X.

**A witness that is put back with its disk.** In one history the validator stops at time t, A die, and it restarts. It must vote with B and X, or f faults would halt the log.
In another it runs on after t, votes with A and X while B are slow, and is then put back to t together with every witness that it has written since. A are now slow, and X lie that nothing has happened.
All its inputs are the same in both histories, so it votes in the second too, and may contradict its lost vote. An older or empty disk beside such a witness recovers, but then cannot find a later witness, which goes on vouching.

**A false word.** In one history the witness F is destroyed, and the operator says so. The validator must go on with a new witness G, since a destroyed witness must not cost the seat.
In another F is only out of reach, and the operator says the same. The inputs are the same, so it goes on with G, and never writes to F. F and the disk of that moment are then the pair of the paragraph above.
A false `--first`, `--former` or `--moved` has such a twin too: the true founding, the true last witness, and the true newest disk.

To lessen the harm, `--first` still needs [all peers](a-first-witness.md), and is refused where the disk or the witness shows an earlier run. A running validator keeps looking for a gone witness, and retires it if it returns.

## The two checks

**A bucket's conditions.** MinIO 2025-01-20 ignores `If-Match` for a missing object. Frozen validators whose notes had been deleted wrote them again, and 9 or 10 positions got two receipts. The trial had tried the conditions only on an object that exists.
It now tries each case, and reads the object back after each refusal. A wrong server creates the missing object, and the client cannot delete, so a fixed name would let the second start pass. Each trial takes the first name that is unused,
and a process remembers that failure, so that its retries leave no more objects. The runbook no longer deletes a note on a server that works: the validator overwrites it, also under another prefix.

**Another file system.** The check compared `st_dev`, which btrfs gives to each subvolume, and a snapshot of the device then gave 10 positions two receipts. It now follows the table of mounts, and the tree of block devices below it.
In a container the folder under an overlay is hidden. The overlay still reports that file system's size, so an equal size counts as the same file system. That can refuse a sound witness, and never accepts a wrong one that the other checks refuse.
ZFS was not tried. Two partitions or volumes of one device at first only got a warning, and [are now refused](../../reviews/attacking-the-witness-and-the-seal.md).

## What it costs

A founder and a newcomer each need one command, and so does a validator whose witness is dead or emptied. Until then it is one of the f that are down.
A start reads the lineage in place of the list of former witnesses. A vote costs what it did. A change of witness takes two writes at each former witness, and three at the new one.

A rehearsal waits for no word, since its witness may go back with its disk anyway. `tidelog dev` cannot know which witness will be named later, so it appoints a first one beside the cluster file, and the true one takes over from that by the ordinary rule.
