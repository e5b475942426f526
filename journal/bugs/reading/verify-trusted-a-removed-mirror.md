# `verify` trusted a mirror that a charter had removed

## How it showed

An independent test left it as a lead. With a cluster file that had the removal of `mirror-5`, `verify --signers mirror-5` passed a statement offline, and so did Python. The default signers of a former epoch were trusted likewise.
Nobody need guard a removed mirror's key. Whoever has `agree` of those can attest to a false topics root that a payer once signed, and so hide or invent that payer's payments.

## Cause

[The check for retired keys](../members/retired-keys-forge-a-receipt.md) counted only validators' acks.

## Fix

If a page needs an attestation by a key that the verifier's cluster file or stored proofs show to be retired, the period is read again from the present members. That also holds for a signer that counts only by a name which has passed to another node.
The chosen signers confirm it if enough of them are left, and otherwise the listed ones.

| option | why not |
| --- | --- |
| Refuse such statements. | A true statement must outlive its mirrors. |
| Confirm only if `agree` keys are retired. | One leaked key and one lying mirror would pass an `agree` of 2. |
| Count the handovers in the statement itself. | A true statement that was made during a removal would fail offline with the founding file, and so did a published vector. That verifier relies on the mirrors of the time anyway, since a forger can leave handovers out. |
| Count `set-mirrors --remove` too. | That edits the founding file, with which a statement must verify offline. The founders' signed list already bounds those mirrors to periods before their removal. |

The cost is that an auditor who is offline, and knows of the removal, must say `--accept-retired-keys`.

## Tests

`a_removed_mirrors_attestations_count_only_once_the_present_members_confirm_them` in `cli/tests/cluster/readers/retired_keys.rs`, and `test_attestations_of_a_removed_mirror_need_the_present_members` in Python.
