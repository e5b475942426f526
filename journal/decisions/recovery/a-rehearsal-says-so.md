# A rehearsal says that it is one

## The problem
`tidelog dev` must run with no set-up, so its validators need no witness off their disk and believe any clock. Until 0.4.0 they knew that from their peers' addresses, and [tunnels forked a real log](../../bugs/recovery/tunnels-passed-for-a-rehearsal.md).

## The options

| option | verdict |
| --- | --- |
| Judge by the charter's own addresses. | In epoch 0 those are the cluster file's, which anybody may edit. A consortium that agrees on local tunnel ports would still lose its guards. |
| A setting in `node.toml`. | A newcomer's `node.toml` is made by `charter enrol`, which could only guess it from an address again. |
| A setting in the cluster file. | Chosen. A newcomer gets it with its copy of that file. Earlier releases refuse the file, which is a cost only for mixing them with a new `dev`. |
| Put it in the signed rules. | Nobody could then switch it on by mistake, but it changes the cluster's identity and both verifiers. |

The setting alone was not enough. People copy a folder of `dev` to real machines and edit its addresses, and 0.4.0 gave those their guards. So the node's own listed address, and most of those that it dials, must be on loopback too.
A first try used `listen.peers` for that. It failed 11 tests, because `charter enrol` has a newcomer listen on all interfaces.

`dev` adds the line to an earlier folder when it reopens that. But such nodes are often started one by one, without `dev`. They are recognised by a fact and not by a guess: the secret keys of a quorum lie beside the node's folder, so no witness could protect that log from that disk.
