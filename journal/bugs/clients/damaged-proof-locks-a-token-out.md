# A damaged proof locked a token out

## How it showed

An independent test cut a stored proof short. With locked ports, a gateway with `--via 2 --token-file` no longer started, though no seat had changed hands. With open ports it exited if no validator was up.

## Cause

[An earlier fix](../members/lost-proofs-revive-retired-keys.md) fetched the proof without the token, since the lost handover might have given seat 2 to the token's true owner. Locked ports refuse that.

## Fix

Beside each proof is an empty file whose name lists the nodes that the handover removed or moved. Damage to contents cannot touch it. A client whose node is not listed there starts as usual, and fetches the proof with its token while it runs.
Otherwise a command asks all nodes without the token, and one that stays running waits for them. If they refuse, it names a remedy that works. A library refuses to start then, where it used to show the token to the former holder.

| option | why not |
| --- | --- |
| Serve proofs without credentials. | Strangers and expelled firms would learn every charter, and nodes of 0.3.0 would still refuse. |
| Store each proof twice. | What damages one file of a folder often damages both. |
| Ask the node whether it has left. | An expelled one would lie to get the token. |

A folder of 0.3.0 gets its notes at the first start that finds its proofs sound.

## Tests

`a_damaged_stored_proof_locks_no_token_out` in `cli/tests/cluster/readers/named_nodes.rs`, and `beside_a_damaged_proof_a_token_goes_only_to_a_node_that_is_known_to_have_stayed` in `client/tests/answers/stored_proofs.rs`.
