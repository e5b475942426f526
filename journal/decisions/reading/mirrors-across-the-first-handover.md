# Whose attestations count in epoch 0, once it has ended

The code is `StatementChecker::stand_ins` in `crates/core/src/topic_statement.rs`, and `_Checker._attested` in Python.

## The problem

A list of the mirrors of epoch 0 must be signed after a statement's period, so that a mirror which was removed cannot attest to it. No such list exists for a period that ends after the first handover, and [true offline statements were rejected](../../bugs/reading/offline-statement-across-the-first-handover.md). The fix must serve archives whose validators are already off, and must pass nothing that was not trusted before.

## The options

Nothing was measured, since they differ in what they prove.

| option | verdict |
| --- | --- |
| A list vouches for each block up to its own time. | This was the plan on the bug's page, and it is weaker. Two mirrors that were removed on Tuesday could then falsify Monday in a statement of the whole week. It also leaves the last seconds before the handover without a list. |
| The mirror proves epoch 0 again with the next epoch's acks. | It takes running validators, and an hour for every 72,000 blocks. It does nothing for an archive that is already closed. |
| The founders sign a last list with the handover. | It needs a new protocol, and comes too late for every cluster that has had a handover. |
| The first charter's mirrors count beside those of the verifier's file or of a list. | We built this first. It accepts more than the bug needs: a charter that lowers `agree` overrules a file that demands more. |
| Failing that, any list that the founders have signed, whose mirrors then count as retired. | We built this too, and [it let one mirror forge a statement](../../bugs/reading/early-list-forged-a-statement.md). We had guessed that calling them retired made it safe. But the forger chooses the list, and an offline auditor often accepts retired keys anyway. |
| Such a list, if it is from within the period and has no lower `agree` than the file. | A file without mirrors has no `agree`. And the founders can still have raised it, or removed a stolen key, after that list and within the period. |
| **The first charter's mirrors stand in, only if nothing else names any.** | Chosen. |

## Why it is sound

The rule applies only where 0.4.0 gave no verdict: the verifier has chosen no signers, its file lists no mirrors, and the statement has no list. Every other verdict is that of 0.4.0.

A quorum of founders has signed the first charter after their last block, so a mirror that they had removed is not in it. And `agree` of its mirrors can already attest to any block of epoch 0 in a statement of epoch 1, for which validators give acks to every reader. So whoever can forge by this rule could forge without it. A forger may leave out a list to reach the stand-ins, and gains nothing for the same reason.

If too few stand-ins attest, the statement may still be true. So the verifier says that it cannot judge it.

## What is left

With a file that lists no mirrors, a true statement cannot be judged in two cases, which are known issues:

- The first charter has raised `agree` beyond the attestations that the archive has, or has removed their signers or changed their keys.
- The period ends in an archive's last upload, and all validators stopped just then, in epoch 0.

Nothing that was signed after the period names the signers there, so such a statement looks like the forgery. The verifier must bring them, in its file or with `--signers`. Python raises `Unproven` in both cases, with that remedy.
