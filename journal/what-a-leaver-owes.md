# What a leaver owes

**A validator stops accepting once it has stored the charter that unseats it, and submits whatever is left as an ordinary client. Each epoch has openings of its own, so no header is ordered twice.**

## The problem

[An independent review](attacking-the-handover.md) left three faults open, each with a failing test. A leaver lost the batches that it had accepted, against G6. A leaver that was cut off never learned of the handover, and went on accepting.
And a header with a generation of 2³² or more, which earlier releases would order, could be ordered again in a later epoch. Its second slot then had no chunks.

## The accepted batches

| option | verdict |
| --- | --- |
| The epoch ends only when the leaver's lane is empty. | A dead or lying leaver would block its own replacement, or progress would need a timeout. |
| A leaver empties its lane before it approves. | A charter needs only q approvals, so it can pass without the leaver's. |
| "Accepted" is said only once a batch is ordered. | That keeps G6 by making it say nothing. |
| A validator that hears no quorum accepts nothing. | It can be cut off just after it has heard one. |
| The former key may hand in batches over the peer port. | It needs no configuration. But an expelled member or a thief could then write to the log, and no deadline can end that right, since an honest leaver may be cut off for any time. |
| **The leaver submits them at a member's client port.** | Chosen. Members decide whom they admit, as for any client, and the library already retries, fails over and verifies receipts. |

The fifth row is also why nothing better exists. Take a leaver that is cut off from just before the charter is ordered, and accepts a transaction. Take another that is expelled, and makes the same transaction up a week later.
The members hear exactly the same from both. So either a former key can write, or G5 and G6 need somebody's consent. [The guarantees](../docs/guarantees.md#what-no-protocol-can-do) state the second.

Without credentials nothing is lost: the leaver keeps the batches, names the remedy in its status, and does not say that it may be switched off. It learns of a missed handover without any, by [a call](calls-beside-the-mesh.md).

The price is that plain transactions can be in the log twice. A leaver that skipped the last blocks cannot tell whether its batches are in them. Adding the lanes' tips to the handover proof would settle most such cases,
but a crash between the receipt and the commit, or the client's own retry, would still leave copies. Payments are not concerned, since their gateways send them again and only one copy counts.

### Making it rare

Voters get a charter before it is ordered, so a leaver hears of it a round of votes and W blocks before the end. From then on it refuses new work. In the simulator, with four validators on four continents and a transaction every 10 ms,
that leaves no batch over, against five without it. The refusal lapses after 10 s, because a liar could show an approved charter to its leaver alone and never have it ordered.

## One header in two epochs

| option | verdict |
| --- | --- |
| Start a lane above its old tip. | A thief who used the highest generation would end the lane for the new key too. |
| Let the chunk store keep one header at several slots. | Eviction and the archive would carry that case for ever, for an attack that only earlier releases allow. |
| **Put the hash of the previous epoch's last block in every opening.** | Chosen. Every ordered header descends from an opening, so none that was made before the handover can be ordered after it. Epoch 0 keeps ZERO, so no stored header changes. |

The epoch's number would not do in place of the hash. A liar could then have a chunk stored under an earlier release, and offer it again just while eviction drops it as void.

The failing test was one of the store, which was simply given such blocks. The store is unchanged, so a story that such a header is not ordered has replaced it. That story fails if openings are the same in every epoch.

## A new key for the coin

Nothing had run a charter with a new `coin_key`. The first story stalled for good: a newcomer that had no share of the old key kept choosing its secrets without a share over the same secrets with the new one.
A quarter of the charters in the random histories now deal a new key, with its shares numbered at random.

## Checking it

Seeds 5,000 to 5,599 of `--handovers` had 3,158 handovers, 295 newcomers and 8 batches handed on. Two failed through a mistake in the audit: a lying leaver handed on its copy of another validator's transaction, which so turned up in an honest lane. Both pass now that the audit allows for that.
