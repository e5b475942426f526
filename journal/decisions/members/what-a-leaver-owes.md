# What a leaver owes

**A validator stops accepting once it has stored the charter that unseats it, and hands whatever is left to a member, which takes only a limited amount from that key. Each epoch has openings of its own, so no header is ordered twice.**

## The problem

[An independent review](../../reviews/attacking-the-handover.md) left three faults open, each with a failing test. A leaver lost the batches that it had accepted, against G6. A leaver that was cut off never learned of the handover, and went on accepting.
And a header with a generation of 2³² or more, which earlier releases would order, could be ordered again in a later epoch. Its second slot then had no chunks.

## The accepted batches

| option | verdict |
| --- | --- |
| The epoch ends only when the leaver's lane is empty. | A dead or lying leaver would block its own replacement, or progress would need a timeout. |
| A leaver empties its lane before it approves. | A charter needs only q approvals, so it can pass without the leaver's. |
| "Accepted" is said only once a batch is ordered. | That keeps G6 by making it say nothing. |
| A validator that hears no quorum accepts nothing. | It can be cut off just after it has heard one. |
| **The former key may hand in batches over the peer port.** | Chosen [in the end](#handing-on-at-the-peer-port), with a limit in bytes. It needs no configuration. But an expelled member or a thief could then write to the log, and no deadline can end that right, since an honest leaver may be cut off for any time. |
| The leaver submits them at a member's client port. | Chosen at first. Members decide whom they admit, as for any client, and the library already retries, fails over and verifies receipts. |

No option escapes the fifth row's flaw. Take a leaver that is cut off from just before the charter is ordered, and accepts a transaction. Take another that is expelled, and makes the same transaction up a week later.
The members hear exactly the same from both. So either a former key can write, or G5 and G6 need somebody's consent.

### Handing on at the peer port

The first choice was consent: credentials under `[hand_on]`. That was wrong. Real ports are locked, so by default the fifth promise failed, and that one may never change. Time cannot bound a former key's right, but volume can,
since an honest leaver holds no more than its lane's allowance. [The guarantees](../../../docs/guarantees.md#what-no-protocol-can-do) state what a thief so gains: at most 48 MB of plain bytes at each member, once.
Among 128 that is 6 GB, which its lane's quota allowed in six minutes while it had the seat.

| question | choice | what lost, and why |
| --- | --- | --- |
| Who takes the batches? | Any member. | The successor alone may be a liar, and a removed seat has none. A fixed f + 1 seats would cut the thief's total to a third, but the leaver cannot know their number after later charters. |
| How does the leaver know? | One member seals a piece unchanged, and f + 1 confirm the slot's header. | If f + 1 saved it, the log would have 43 copies. A page receipt shows others' transactions, and takes the keys of epochs that a former key must not learn. |
| Can it read by asking for confirmations? | No: a piece's nonce names its leaver, and nothing else is confirmed. | Without that, it could test guesses at any short batch. |
| Whole batches? | Pieces of 250 KB, at a tenth of the member's rates. | By calculation, 48 MB of one-byte transactions would stop every lane of 128 for three minutes. |
| Where is the count? | In a file for each leaver, with the slot of each piece. | In memory, each restart would renew it. Without the slots, an honest leaver's repeats would use it up. |

One wrong guess was that the allowance already bounded a leaver. Batches that may be in skipped blocks do not count against it, so repeated fast-forwards could pile them up. An owner now accepts nothing while they exceed half of it.

G8 cannot be kept by a leaver. To answer a retry with the same position it needs a receipt of the new epoch, which is both reading and a live answer. A leaver that knows no running member needs `charter update`, as any sleeper does.
If it reaches members but fewer than f + 1 have keys that it knows, its pieces are saved, once by each, and it is not let go until that update.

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
