# Attacking changes of members

**An independent review lost no data, and saw no fork and no payment that counted twice. But the runbook for a leaked key could put a leaked key in force, a restarted client could trust retired keys again, and a former key could hinder its successor.**

[The handover's rules](attacking-the-handover.md) had been attacked in the simulator. This review took what that does not run: the node's tasks, calls, key files, commands and clients.
Its clusters had four real processes on loopback, with three gateways, payees and exporters at a few hundred payments a second. The judge of [the promises](../../docs/internals/promises.md) checked the answers.
The machine was too busy for timing. Reading found most of the faults, and faults under load only one.

## Mended

| fault | found by | mend |
| --- | --- | --- |
| A client stored only the proofs that it had fetched. After a restart with an older cluster file, a gateway took a log signed by retired keys as current. | the check of the promises | It stores its file's proofs at the start. |
| A proof that could not be stored was not tried again until the next handover. | reading | A client that stays running tries every 2 s. |
| `rotate` gave unused keys again, though they had leaked with the file. | reading | See below. |
| A node's former key shared its place for calls, and so could displace each call of the present key. | reading | Each key has a place. |
| A validator that missed its own change of keys could ask for the proof only with the stolen key, whose turns the thief can take. | reading | Half of its calls use a coming key. |
| A leaver could answer its successor with 8 MB of "no share". By calculation that decodes to 640 MB, on the thread that carries the votes. | reading | An answer has at most as many shares as a question. |
| A leaver whose cluster file had a later handover was never let go. It asked about the newest epoch, of which a former key is told nothing. | reading | It asks about the epoch that it left at. |
| A mirror whose draft was overtaken ran on under the id of that draft. Only validators compared ids. | reading | Both do, and stop before they make any store. |
| After a late `inherit` or a key file that was put back, a reload cleared the note in `status`, though the orderer still lacked the secret. | an operator's mistakes | The status goes by the keys that were read at the change of epoch. |
| A newcomer whose disk was full at the handover exited. | a full disk | It waits for room, as any start does. |

### Repeating `rotate`

To give the same keys again made the command safe to repeat. But an abandoned draft leaves its keys in the file for good, and so in every backup.

| option | verdict |
| --- | --- |
| A flag that asks for fresh keys | The default would stay wrong in the one case that is urgent. |
| Replace the unused keys | A charter with them may be approved already, and would then strand the validator. |
| **Add keys each time, and drop the earlier ones when later ones come into force** | Chosen. Every draft still works. |

## Attacks that failed

| attack | outcome |
| --- | --- |
| 14 handovers in a row, each met within 0.5 s by a kill of all, a pause of two, a cut, a full or empty disk, a backup, or the disk of epoch 0 | Nothing broke in two runs, and nobody was accused. |
| Replace all founders, and destroy each disk and key as soon as `status` allows: with thinned logs and a bucket, and again with three mirrors that then lose their disks | Every slot was read. Each receipt that was kept verified and was renewed. |
| Wipe a newcomer that has voted, or put back the folder that `enrol` made | It recovered. Peers' stamps exposed the second. |
| Replace all founders of clusters from 190bdfcc and 77a5a8b, with about 200 released slots, and raise the protocol from 1 to 2 on the way | The same, also where the newcomers only vote. The logs had no unclean batch. |
| Run a thief beside the owner while its key changes | The thief got the one proof, and no later block. |
| Retire all four keys, and run the old cluster at the same addresses | `submit`, `read`, a running and a restarted gateway took no answer. `verify` refused receipts beyond the last block. |
| Replace an account's keys while a thief pays with one | The thief paid no more, and the owner's retries doubled nothing. |
| Cut a leaver off while it accepts transactions and the others hand over | It handed them on afterwards, at open ports. |
| Roll out and back a build that also speaks a protocol 3, and raise that while two of four lag | The log waited, `status` said why, and one more upgrade made it go on. An old gateway named the cause at `/readyz`. |
| Submit two rival charters at once; cut, damaged and doubled files; approvals of another charter | One charter passed. The rest was refused with the reason. |
| Kill `rotate` 118 times, after 5 to 80 ms; make the key's folder read-only at the switch | The file stayed whole. The validator voted with its new key, and said that the former may remain. |
| Open 2,700 calls a second as a stranger | The mesh's thread went from 4% to 23% of a core. |

## Limits that remain

- A newcomer whose charter has lost to a rival is not told, since no node answers a key that was never listed. It says that it waits. Whoever submitted is told.
- A leaver gives shares only to keys that it knows. If its successor gets new keys or is replaced before it is restored, the seat rebuilds from the others instead.
- Each former key may have 20 handshakes a second, and their number is not bounded by f. That was not measured. They have since been given one budget, at which they take turns (M9).
