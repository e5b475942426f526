# A first witness

**A disk that has never had a witness votes once all its peers have shown that they keep no later stamp of it. A quorum is enough if f + 1 of it vote already. Failing that it takes the operator's word.**

## The problem

A founding folder beside an empty witness is a first start. The same folder, put back on a new machine a year later, looks exactly the same. So does a snapshot from just before the upgrade from 0.3.0.
[An independent test forked a log so](../../bugs/recovery/backup-from-before-the-first-witness.md), with no liar.

## The options

| option | verdict |
| --- | --- |
| The founding writes a first note. | The ceremony runs before the witness is named, often on another machine. |
| The operator writes a first note, as a step of installing. | We first chose this, because it is exact on paper. But a step that every installation needs goes into the script that installs, and that script also rebuilds a lost machine from its backup. It would also stop every founding that follows the manual of 0.3.0. |
| Always recover. | That needs n − f others that vote, and at a founding nobody does. |
| Ask n − f peers whether they have a block. | The test's third validator had none, since it had slept through the lost history. An upgrade has blocks anyway. |
| **Ask all n − 1 peers for its stamps.** | Chosen. The question and the answer exist already, also in 0.3.0. |

Every vote and ack carries a stamp, so one honest peer that took part in the lost history exposes the disk. A start with a witness cannot wait for all peers, because f may be dead for good. A first start can, since an operator is at hand.
A newcomer, or one validator in a roll, does not wait for the dead either: it recovers from the n − f that vote, which takes a few blocks.

## What an independent test found

A peer that had lost its journal answered that it kept no stamp, and that counted. With three bad disks of four, the log forked. The question now has a mark in its nonce, and a peer that doubts its own disk leaves it unanswered.
A new kind of message would have been cleaner, but 0.3.0 could not decode it in a roll. `founding_folders_that_are_put_back_beside_empty_witnesses_do_not_vote` has this case.

Every sound upgrade also logged a warning that suggested `--moved`, which would have taught operators to put that into their scripts. Now only `status` suggests it, and only while the wait lasts.

A second test found that 0.3.0 echoed the mark in any phase, so [the mark has moved to another question](../../bugs/recovery/a-peer-of-0.3.0-vouched-without-a-journal.md).
It also showed the price: [one empty or copied disk holds up a founding](../../bugs/recovery/one-empty-disk-halted-a-founding.md).

## A quorum in which f + 1 vote

Recovering was the wrong fallback. It needs n − f *others*, so with f dead a newcomer never got a horizon. With fewer dead it got one, abstained, and so used up one of the f. [Either stopped the log.](../../bugs/recovery/the-log-waited-for-a-newcomer.md)

Some trust in `--first` cannot be avoided. Split the peers into three sets of f. In one history the word is true and A are dead, so the newcomer must vote with B and X. In another it has voted with A and the liars X,
was put back, and its word is false, while A are slow. Its inputs are the same. The question was how little trust is enough.

| option | verdict |
| --- | --- |
| Trust `--first` after any quorum has answered. | False words alone then fork the log: two founding folders that are put back vouch for each other beside one sleeper. `founding_folders_that_are_put_back_beside_empty_witnesses_do_not_vote` has that history. |
| Have the waiting newcomer prove, with a fresh nonce, that its epoch has not begun. | It is exact, and needs no trust. But it helps no newcomer that starts or restarts after the handover, and it needs a new call. |
| Have the first incarnation wait until 2f peers hold its stamp, as we had planned. | The plan counted n − f answers of *others*. With f dead there are only 2f, which can miss all f honest holders. |
| A quorum whose peers all vote already. | It is safe against false words, but f newcomers beside f dead validators would wait for each other. |
| **A quorum in which f + 1 peers vote already.** | Chosen. |

A lost history that decided a block had a quorum, which leaves out at most f. So one of f + 1 voters took part in it, and shows a stamp unless it lies or has lost its own disk. A disk that was put back is no voter until it has passed this very rule.
We concluded that false words alone admit nobody. **[A second reading](../../reviews/a-second-reading-after-the-fixes-of-gateways-and-archives.md) showed that this is wrong:** a voter can take part in a block and hold no stamp, since a vote goes only to its proposer. Among seven, three disks that are put back with false words can be admitted while that one honest proposer is silent. False words count among the f, so no guarantee changes. With f newcomers and f dead, n − 2f ≥ f + 1 voters are left, so the threshold is also the highest that is live.
Only a peer that votes answers `WantNewest`, in 0.4.0 too, so the wire is unchanged. The wait of nearly 4 s stays, so that a slow peer can still expose the disk.

At a founding nobody votes yet, and the two histories differ only in the words. We kept the wait there: no transaction has been accepted, and the operators are at hand.

## What is left

A lost history that no honest peer has a stamp of stays hidden. That takes an old disk, an emptied witness, and either all honest validators put back together or votes that only liars, or validators that are silent for 4 s, received.
Nothing that the validator can ask then differs from a first start.

A cluster on loopback, or with `same_disk`, is spared the rule. It must start with no set-up beside f validators that never run, and its witness goes back with its disk anyway.

Since [one witness at a time](one-witness-at-a-time.md), that also takes a false `tidelog witness --first`.

## What it costs

One absent or lying founder makes f + 1 others run `--moved` once. A false `--first` now goes unnoticed if every honest validator that has its stamps is silent for 4 s, where it used to take the liars' monopoly on those stamps.
