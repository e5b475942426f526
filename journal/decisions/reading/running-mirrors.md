# Running mirrors

**A mirror is added by one signed file and a reload. It orders a barrier at each start to learn whether it has caught up. Validators stop downloading at their first start after `agree` is set.**

[mirrors.md](mirrors.md) says why there are mirrors. This page has the choices that an operator meets.

## When has a mirror caught up?

A mirror may start on an empty or old disk. A plain read ends at the prefix that it has, so right after such a start a reader would take an empty log for the whole one. A validator learns of an old disk from its peers' stamps.
A mirror signs no stamps, and its follower calls itself `mirroring` from its first moment.

| option | |
| --- | --- |
| Go by its lag. | The lag is the age of the oldest batch that it knows of and lacks. A mirror that knows nothing has none. |
| Wait for f + 1 acks on some block, and retrieve up to it. | It costs nothing. But f liars and one slow validator can ack an old block. |
| **Have one barrier ordered, and retrieve up to it.** | It costs one slot for each start, and needs a quorum. It covers all that any earlier disk can have served. |

We took the barrier, which current reads already use. Without a quorum, a restarted mirror serves its slots and then fails where the read would end, just as a restarted validator does.

## Who numbers a mirror?

Every firm edits its own copy of the cluster file, since addresses may differ between copies. Payers are numbered by sorting their names, which works because their list is made once. Mirrors come one at a time,
so two firms that added two of them in different orders would give them different ids, and the mesh would refuse both. "The highest id plus one" also reuses an id once the newest mirror is removed.
So the mirror's operator names the id, and the signed `.mirror` file holds it. The cost is one number to agree on. Nothing yet stops an operator from choosing the id of a removed mirror: that needs the charter's `last_node`.

## What `agree` does to a validator

- **It takes a restart.** A reload adds or removes a mirror at once, since the mesh can change its peers. The store could switch to only voting while it runs too, but the simulator tests that switch only across a restart.
- **It sets no budget.** `vote_only = true` demands `whole_log_mb`. To demand that here would stop every validator at its next start because of an edit to a shared file. To assume a budget would thin the log that it has,
  which nobody asked for. So a validator keeps what it has.
- **A missing bucket is one line in the log, and no alarm.** An alarm that is always on would hide the others, which share its metric.

## What we missed at first

We expected saving to be untouched, since gateways already ran against validators that only vote. But three kinds of receipt needed a download somewhere:

| receipt | where all only vote | now |
| --- | --- | --- |
| of any position | It was refused, so it needed a mirror. | A validator rebuilds that one batch. |
| compact, which `submit --lines --receipt` chose by itself, and which is the default of a gRPC stream | The transaction would be saved, and its client never answered. | The command takes page receipts. The port refuses the others before it submits anything. |
| of a transaction in a miscoded batch | It is always compact. | Still open. It needs [a receipt that holds the batch](without-checkpoints.md). |

Our first test with every mirror dead passed without the last two. We found them by reading that page of this journal. A stream with no wish could have been given page receipts instead of a refusal, but a program that expects compact ones
would then see its transactions saved and could not read the answer.

We also first kept a command to one mirror by giving all seats that mirror's address. It worked, and its errors blamed validator 0. A client's home can now be a mirror.

## What was measured

One run of a development build on loopback, on 32 cores at a load of 24 to 31. It had four validators that only voted, three mirrors with `agree = 2`, about 5,000 plain transactions a second of 250 bytes, and one gateway that paid one payment after another.
In each of three rounds we killed one mirror, wiped it, wiped a second and began it 20 slots from the end, and wiped a validator while the third mirror was paused for 9 s.

| until `/readyz` succeeded | round 1 | round 2 | round 3 |
| --- | --- | --- | --- |
| after a kill | 0.37 s | 0.32 s | 0.34 s |
| on an empty disk, for a log of 41, 60 and 80 MB | 1.89 s | 2.43 s | 2.89 s |
| on an empty disk, with `--from` | 0.30 s | 0.30 s | 0.30 s |

A payee that followed its topic throughout got exactly the 3,298 payments, at the positions that the payer was told. The two mirrors that began at slot 0 served the same 402,798 entries. One of them had a budget of 16 MB, and so read most from its archive.

The paused mirror called itself ready at the moment it woke, about 500 slots behind. Its lag counts from when it learns of a block, since blocks carry no time. Its current reads are still right, because each has a barrier.
