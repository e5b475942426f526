# Members

Founding a cluster, and changing its members, keys and protocol while it runs. The rules are under [epochs](../../../docs/internals/protocol.md#epochs).

## In force

**Founding**

- Founders [make the coin's key by exchanging files](founding.md), with no trusted party and no timeout. [The cluster's id](cluster-identity.md) covers all that signatures depend on.

**Charters**

- [A charter's fields never change](the-bytes-of-a-charter.md), so a release can check a charter whose protocol it does not speak. A charter [is approved by mail](charters-by-mail.md), with no network.
- When the number of seats changes, [each seat keeps one chunk of an old batch](changing-the-number-of-seats.md). That limits shrinking to about half the largest size.
- A release with a new protocol [takes a cut-over](cutting-over.md), and is not rolled through the cluster.

**Handovers**

- The running validator [enters the next epoch in one step](entering-an-epoch-in-place.md). [The client port and mirrors](the-port-and-mirrors-across-epochs.md) do the same, and [clients follow the proofs](clients-across-epochs.md) and never go back.
- A node that the mesh does not admit [gets the proofs by a call to a peer port](calls-beside-the-mesh.md). A carrier that is about to change [gives its gateways notice](handovers-under-load.md).
- A validator that leaves [hands on what it has accepted](what-a-leaver-owes.md). Each such piece [names the last block that may order it](leases-on-pieces.md), so it is logged once.

## Measurements and reviews

- [Attacking the handover](../../reviews/attacking-the-handover.md)
- [Attacking changes of members](../../reviews/attacking-changes-of-members.md)
- [Attacking changes of seats](../../reviews/attacking-changes-of-seats.md)
- [Reviewing moves and leavers](../../reviews/reviewing-moves-and-leavers.md)

## Bugs

[The bugs of this area](../../bugs/members/README.md) have a page each.
