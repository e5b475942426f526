# The port and mirrors across epochs

**The client port looks its epoch up for each answer, so streams outlive a handover. A mirror enters in place, and asks one validator at a time for the proof. A former member's clients are locked out by the charter.**

## The problem

[The orderer could change epochs](entering-an-epoch-in-place.md), but the port held the founders' verifier, payers and key from its start, and a follower counted only the founders' acks.
After one handover, every mirror would have stopped, and a new payer's batches would have been dropped as invalid. These choices were made by reading and by tests. The options were not timed against each other.

## The port

| question | chosen | not chosen, and why |
| --- | --- | --- |
| How does the port enter? | Handlers read a `watch` of the newest durable epoch whenever they need it. | Attaching a new backend, as after a failed write. That ends every stream with unknown outcomes, and loads the retry cache again. |
| What becomes of cached acks? | Each use compares their epoch with the newest. | Clearing the cache at the switch. The orderer's events come on another channel, so an old proof could refill it just afterwards. |
| How does a client learn of an epoch? | From a header on every answer, and the epoch in each ack and page. | Polling the status. A refusal has no ack, and an attestation of another epoch looks like a forgery. |
| Who may propose a charter? | Any known client. | A new right. The q approvals are the authority, and every firm would have had to grant the right before its first emergency. |
| How does a leaver refuse? | `UNAVAILABLE`, and open streams end so. A waiting HTTP submission gets 504. | `Refused`, which promises that the transaction is not in the log. The leaver may have skipped the block that ordered it. |

Quotas needed no swap: they go by seat, and are no part of a charter. A node without a key still serves plain reads of its own prefix, so that its operator can export what it has.

A check of false approvals costs q signatures. An approved charter costs a pairing for each seat, and anybody who has a copy can send it again and again. So the port checks one at a time, and remembers its last four verdicts on approved charters.

## A former member's clients

A node's key never opened a client port. But an expelled firm's gateway is listed at up to 127 other ports and every mirror, and one forgotten entry lets it read the whole log.

| option | for | against |
| --- | --- | --- |
| A step in the runbook | no code | One of 40 operators will forget. |
| Clients in the charter | one list for all | Each new token would take q approvals, and a firm could not revoke its own. |
| **Entries belong to a member, by name** | The charter revokes them everywhere at once. | An entry that names no member is not covered. |

An entry that has the name of a node needs no new setting. Any other can name its `member`, and a misspelt one then admits nobody. Names are followed by node id, because a charter may rename a node, and copies of the founding file may differ in names.

## Mirrors

| question | chosen | not chosen, and why |
| --- | --- | --- |
| How does a validator learn that a mirror lags? | It does not. `Follow` is read in every epoch, and answered with the validator's. | A twin of `Entered` from the mirror. That doubles the requests to save a few bytes every 3 s. |
| Where are a mirror's proofs? | In the node's file of handovers, and the follower starts in the newest epoch of that. | Safety records, as in a validator. A mirror promises nothing, and the mesh needs the proofs before any store is open. |
| Which connection carries a proof? | Control, whose limit at a mirror rises by one charter. | Chunks, as between validators. A mirror's control connection has no votes to delay. |

A mirror that a charter drops is disconnected before it could be told. It learns that from the calls outside the mesh, as a sleeper does that knows none of today's keys.

`agree` in a charter stops downloads at once. A restart, as in epoch 0, would have left every validator downloading a log that the members had just declared too fast for it.

## Traps

- Retrieval never collects a checkpoint for a prefix that it has already announced. In an idle log, a topic read would have been served the former keys' acks for good.
- Forgetting those checkpoints opened a second trap: a leaf that was asked for under the old one fails against the new one, and its honest sender would be blamed. An answer is now checked only against the prefix that it was asked for.
- A validator has room for eight subscribers. A dropped mirror would have kept its successor out for the rest of its lease.
- A reader that follows a validator, or a stream that waits for compact receipts, would have hung when `agree` was set. Both now end with the reason.
- A client that meets a new epoch stops taking pages until it has the proof. Those pages can fill its budget for answers, so the proof may use the reserve for receipts.

## What a payee sees

`tidelog dev --mirrors 3` ran on loopback, in a debug build on an overloaded machine. Three loops paid about 16 times a second in all, and `read --topic --follow` read from the mirrors. Four charters gave each validator new keys in turn, and a fifth dropped a mirror.
The table has the longest time from starting `submit` until the payee had the payment, in seconds. Every payment arrived once.

| run | payments | before any handover | at each of the five |
| --- | --- | --- | --- |
| 1 | 723 | 0.24 | 0.34, 0.36, 0.40, 0.39, 0.42 |
| 2 | 752 | 0.24 | 0.29, 0.31, 0.34, 0.32, 0.35 |
| 3 | 797 | 0.24 | 0.29, 0.32, 0.27, 0.39, 0.33 |

The log of run 2 showed a fault that no test had. Some 7 s after keys had changed, nodes said that they were stalled, while payments flowed. The status takes a peer for heard when its count of bytes has risen, and a new key resets that count.
So a node would have failed `/readyz` for about as long as it had been running. The tests had been running for a second. Run 3 has the fix.

## A bug that the seeds found

Of seeds 0 to 639 with `--mirrors --handovers`, one failed, and not over epochs. In seed 280, a mirror that had begun at slot 13 fetched slot 318 again every second, and its store refused it each time.
A power cut had lost a leaf of its tree. The tree recomputes such a leaf from the slot's row, but took the row by the leaf's index, and so that of a slot 13 earlier. It stored that hash with a good checksum.
When the batch rotted too, no true copy could match it. A late mirror's tree proves nothing, so no reader got a wrong answer. The test that deleted each of a late mirror's files had deleted only one kind at a time.
`a_late_mirror_repairs_a_batch_whose_hash_it_has_lost_too` fails without the fix.

## What is not known

- A mirror that sleeps in an old epoch relies on that epoch's keys until it has the proof. With f + 1 of them stolen, it can be fed false blocks, and then needs an empty folder. Readers that know the newest epoch accept none of that.
- The pause that payees see at a handover was not measured under load, or over long links.
- The seeds never add or drop a mirror by a charter. Only stories and tests of real processes do.
