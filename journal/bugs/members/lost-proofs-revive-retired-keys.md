# Unreadable or damaged proofs revived retired keys

## How it showed

Independent tests of the clients ran a thief with retired keys. With a `handovers/` that only root could read, `read --current` printed a forged payment, and a gateway's payment was "saved" at the thief's. With one stored proof cut short, `verify` passed a forgery that it had refused before.

## Cause

The store took every error for absence. Live clients noticed a damaged file by its name, but the loader of `verify` dropped that result.

## Fix

Only "no such folder" means that nothing is stored. Any other failure to list it stops the client, and names the folder. `verify` fetches a damaged proof again, or fails.
A second test showed that `--via 3` was still resolved in the older epoch, and so sent a newcomer's token to the leaver. A command with `--via` or a token now first fetches the proof from any node, without the token. A dangling link counts as unreadable.
The cost is that a command no longer runs with a `HOME` that its user cannot read, unless `TIDELOG_STATE` names another folder.

## Test

`a_folder_of_proofs_that_cannot_be_read_is_not_taken_for_an_empty_one` in `client/tests/answers/stale_ends.rs`, and `verify_fetches_a_damaged_stored_proof_again_or_fails` in `cli/tests/cluster/readers/retired_keys.rs`.
