# `verify` confirmed a statement with fewer signers than its user had asked for

**Found by** an independent test of [the fix for removed mirrors](verify-trusted-a-removed-mirror.md).

## How it showed

A charter removed mirror-5 and set `agree` to 1. `verify --signers mirror-4,mirror-5` then said "valid and complete" on the word of one mirror.
So a lying mirror-4 with mirror-5's leaked key could pass a check that asks for two. The test used a true statement, since the forgery also needs a lying payer.

## Cause

Once too few chosen signers were left, the second read fell back to the client's defaults, which are the listed mirrors and the charter's `agree`. Python's `Client.verify_statement` never gave its `signers` to that read.

## Fix

`Signers::confirming` decides for both. The chosen signers confirm while enough are left. Otherwise the listed mirrors join them, and the larger of the two numbers must attest. If so many do not exist, it refuses, and says to lower `agree`.
It is judged by the newest charter, after a barrier. The reading client is derived from the first one, so its token stays with the node that it is for.

| option | why not |
| --- | --- |
| Confirm by checkpoints. | Where there are mirrors, validators may only vote, and then no checkpoint comes. A cluster without `agree` is still read so. |
| Let any validator stand in. | f of them may lie, which is often more than `agree`. |
| Require every chosen signer that is left. | They have attested to the statement itself already, and one that is down would block it. |

The cost is that a verifier who asks for more signers than the cluster has left gets no verdict until it asks for fewer.

## Tests

`one_mirror_does_not_confirm_a_statement_for_a_verifier_that_asks_for_two` in `cli/tests/cluster/readers/retired_keys.rs`, and `test_attestations_of_a_removed_mirror_need_the_present_members` in Python.
The Rust test of the earlier fix had expected one mirror to confirm for two. It now has a third mirror, which stands in.
