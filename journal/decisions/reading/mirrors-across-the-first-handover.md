# Whose attestations count in epoch 0, once it has ended

The code is `StatementChecker::panels` in `crates/core/src/topic_statement.rs`, and `_Checker._panels` in Python.

## The problem

A list of the mirrors of epoch 0 must be signed after a statement's period, so that a mirror which was removed cannot attest to it. No such list exists for a period that ends after the first handover, and [true offline statements were rejected](../../bugs/reading/offline-statement-across-the-first-handover.md). The fix must serve archives whose validators are already off, and must pass nothing that was not trusted before.

## The options

Nothing was measured, since they differ in what they prove.

| option | verdict |
| --- | --- |
| A list vouches for each block up to its own time. | This was the plan on the bug's page, and it is weaker. Two mirrors that were removed on Tuesday could then falsify Monday in a statement of the whole week. It also leaves the last seconds before the handover without a list. |
| The mirror proves epoch 0 again with the next epoch's acks. | It takes running validators, and an hour for every 72,000 blocks. It does nothing for an archive that is already closed. |
| The founders sign a last list with the handover. | It needs a new protocol, and comes too late for every cluster that has had a handover. |
| **The first charter's mirrors count in epoch 0.** | Chosen. A quorum of founders has signed that charter after their last block. Those mirrors can already attest to any block of epoch 0 in an online statement of epoch 1, so nobody gains any power. |
| **Failing that, any list that the founders have signed, whose mirrors then count as retired.** | Chosen, for a first charter that replaces mirrors or their keys. The statement then needs the present members or `--accept-retired-keys`, like any other that rests on retired signers. |

An early list never takes the place of the mirrors in the verifier's file, so what verified before still does. It is still refused while the verifier knows no end of epoch 0, because the founders can then be asked for a later one.

## What is left

A period that ends in an archive's last upload has no list if all validators stopped just then, in epoch 0. A verifier whose file lists no mirrors then says that it cannot judge the statement, and asks for `--signers`.
