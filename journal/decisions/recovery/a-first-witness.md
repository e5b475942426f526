# A first witness

**A disk that has never had a witness votes once all its peers have shown that they keep no later stamp of it. Failing that it recovers, or takes the operator's word.**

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

## What is left

A lost history that no honest peer has a stamp of stays hidden. That takes an old disk, an emptied witness, and either all honest validators put back together or votes that only liars received.
Nothing that the validator can ask then differs from a first start.

A cluster on loopback, or with `same_disk`, is spared the rule. It must start with no set-up beside f validators that never run, and its witness goes back with its disk anyway.

Since [one witness at a time](one-witness-at-a-time.md), that also takes a false `tidelog witness --first`.

## What it costs

One absent or lying founder makes all the others run `--moved` once. So does a roll from 0.3.0, or a newcomer, beside f dead validators.
