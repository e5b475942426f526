# Calls beside the mesh

**A node that the mesh does not admit gets handover proofs by a call to a peer port, where its node key is its credential. In the same way a newcomer copies its shares from its leaver, and the leaver learns when it may go.**

## The problem

[The simulator](entering-an-epoch-in-place.md) lets a machine prove whichever of its keys a peer expects. A real mesh connects two nodes only while each lists the other's present key. That strands five kinds of node:
a newcomer, a leaver, a validator whose key changed while it was down, one that slept while its peers' keys changed, and one with an empty disk and an old cluster file.

It can strand the rest too. With four seats and one down, a validator with a new key has the third signature before its own has left its disk. It changes keys, and the other two never get that signature. They must fetch the proof from a node whose key they do not know yet.

## Where the proofs come from

| option | for | against |
| --- | --- | --- |
| The client ports, as the design had it | `GetHandovers` exists. | A locked port wants a credential, so each of n firms would have to issue one to every other, and trust n certificates. It would be used once a year, and found expired then. Opening that call to everybody would publish the payers and their table of accounts. |
| Two rosters in the mesh | No new kind of connection. | Former keys would be connected, and every consumer would have to remember to ignore them. A node would have to prove two keys. |
| Members push proofs to listed nodes that they miss | It also reaches a sleeper whose peers have all moved. | The receiver cannot know the sender's key, so every validator would take uploads of up to 2 MiB from strangers. |
| **The stale node calls peer ports** | It needs no setting. The callee knows every key that was ever listed, and the caller needs to trust nobody, since a proof speaks for itself. | A sleeper whose peers have all gone needs `charter update`. |

A former key gets the proofs up to the one that retired it, which it could have had as a member, and whether its seat is restored.

A node cannot tell a peer that is down from one that has moved on. So it calls those that it has no connection to, whenever it has had no block for a second. An idle cluster with a validator down thus makes some failed connections a second, as the dialer does anyway.

## The leaver's chunks

The first plan had the leaver only wait. But it is on nobody's roster, so its disk would have served nobody, and waiting would have protected nothing. Within the fault model that is safe, since changing seats count among the f.
It leaves no slack, though: with seven seats, two leavers and one liar, a batch with only five voters has two of its three chunks left. And each newcomer would download k times the bytes that it keeps.

Listing the leaver as a helper on its successor's mesh would have reused retrieval and pacing, but would connect a former key. So the successor calls the leaver. That is not paced by the mesh, so each call asks for what the downlink has left for a quarter of a second.
Retrieval rebuilds from the oldest wanted slot and the calls begin at the newest, so a leaver that is gone or lies costs nothing.

The first requests named only slots. But a leaver can no longer fetch blocks, so one that had slept could not find the chunks of its last votes. They now name the header too.

## When a leaver may go

Asking f + 1 members looked safer than asking the successor, but they only repeat the successor's word. And after several changes, fewer than f + 1 of the members that a leaver knows may be left. So either is enough.
In both cases f + 1 must have said that they have the proof, since the leaver may be the only honest node that has it.

## Smaller choices

| question | choice | why |
| --- | --- | --- |
| How does a newcomer get its genesis record? | Enrolling leaves a mark in the data folder, which is exchanged for the record once its charter is proven. | The stores name their node id, which only the charter gives, and a charter may be drafted again. Without the record it would recover, which takes q others, and f seats may be changing. |
| How does a start know its epoch? | A copy of the proofs in the data folder, beside the journal's. | The mesh starts before the stores, and `charter approve` runs beside a validator that holds their lock. |
| How does an empty disk know whose it is? | The key file names the node and seat once its keys are no founding keys. | The founding cluster file does not list them. |
| Whose address holds, the charter's or the cluster file's? | The file's own table, until a charter changes the address. `[[address]]` always holds. | If the charter always won, the first handover would undo each firm's proxies. If the file did, no charter could move a founder. |
