# Attacking changes of seats

**A charter destroys nothing, but a leaver that switches off does. So old batches are kept safe by when leavers may go, and later charters wait only for what liars cannot block.
This independent review also found a panic that stopped every validator of a growing cluster.**

## A series of charters could lose a batch

After [a change in the number of seats](../decisions/members/changing-the-number-of-seats.md), every seat restores a chunk of each old batch. Nothing made the next charter wait for that, and a replaced leaver went on its successor's word alone.
Shrink ten seats to seven, and replace one of them before the others have restored. If a batch had only four honest voters, the leaver was one, and its successor lies, three chunks are left of the four that it takes.

| option | verdict |
| --- | --- |
| Withhold the vote on the charter's batch while shares are owed. | The proposer's lane stands behind that batch, and the operator is told no reason. It also proves too little: q′ votes may have only k′ honest ones, and from 7 seats to 4 that is 2 where a batch takes 3. |
| Make the charter wait for enough seats without any f′ of them. | It can take all seats, so one liar blocks its own removal. |
| **`approve` waits until its own validator owes nothing.** | Chosen. It is as strong as withholding the vote, changes no message, and refuses with a reason. New keys never wait, since restoring can take days. |
| **Every leaver waits for enough seats without any f′ of them.** | Chosen too. This alone keeps the bytes through any series of charters. A liar can delay it, but only until it is replaced. |

No rule can be both safe and beyond delay, by the first row's arithmetic. Lemmas 35 and 36 of [the proofs](../../docs/internals/proofs.md#another-number-of-seats) have the rest.

A removed seat's holder used to count the seats itself. It knows only the members of the epoch that it left at, so it waited for ever if one that it needed was replaced. Members now count, and it believes f + 1 of them.

## What else was wrong

| fault | found by | cause |
| --- | --- | --- |
| Every validator panicked once a quorum was more than the seats at its start, as after 4, 5, 7. | real processes | The task that measures the peers kept its first list. The earlier tests grew only once, and the simulator does not run that task. |
| After any new coin, a founder with an empty disk and the founding cluster file refused to start. | real processes | Its share was taken for a wrong one. The key file now says that it has been through a handover. |
| Restoring could stand still beside a removed seat that had the missing chunk. | reading | It gave only chunks with both paths, so nothing that it had thinned, and no full share. |
| A gateway or other client whose home seat was removed ran on, but could not start again. | reading | Only the running client knew of removed seats. |
| An empty disk reported damage in its old archive. Without `losses/list`, a start or a rebuild dropped all chunks of later codes. | known; reading | Stores judged chunks by codes that they had yet to learn. |
| An added seat could have no quota of its own. | reading | Rates stood only in founders' tables. |
| A chunk store could be too small for the new size, and the validator then refused its next start. | reading | `approve` now checks it. |
| The client port kept descriptors that new peers need. A client forgot a lying mirror whose number a seat took. | known | Both went by the first size. |

## What held

These ran on a busy machine, with development builds and about ten payments a second through gateways that had only the founding cluster file. Each charter followed as soon as a quorum would approve it,
and each leaver's disk was destroyed soon after it said that it may go. Each row is one run, after the first two faults above were mended.

| seats | faults and users | result |
| --- | --- | --- |
| 4, 5, 7, 10, 14, 20, 14, 11, then six replaced | Two in three only vote. Four kills during handovers, a sleeper through three, an empty disk. In the end no founder is left, and three more are down. | All 735 payments were read once each, with 492 of 914 slots thinned. `fsck` was clean. |
| 4, 5, 7, 10, 7, 5, then four replaced | Three mirrors whose ids become seats; one sleeps and one is wiped. Two exporters, three readers, a Python payee. | All had the 211 payments. Python verified each receipt, and both verifiers a statement over all ten epochs. |
| 4, 5, 7, four replaced, 5, 4 | Folders of 77a5a8b, and of 190bdfcc, with 45 MB of log, partly thinned. All newcomers only vote, and one is down in the end. | Every old byte and receipt was the same. |

Unclean batches crossed a change only in the simulator. Nothing ran with more than 20 seats.

## Two questions that needed no change

**Does it need a protocol version?** No. A validator that knows charters but not this rule would refuse such a handover, but no such release exists: 190bdfcc has no charters, and cannot run beside 0.3.0.

**Does restoring starve ordering in `grow-16`?** By reasoning it does not, but this was not measured. All validators there download, so those that stay strike their debt off from their own logs and fetch nothing.
The five newcomers download the log, as fast as their links allow, which adds work to a machine that had none to spare.
That leaders failed only after the change has a likelier cause. The view timer learns of slow processors from asynchronous views, and forgets that at every handover. That fits the run which kept 16 seats and failed alike.
