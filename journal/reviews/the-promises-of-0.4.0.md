# The promises of 0.4.0, checked from outside

**The whole promise check ran to its end for the first time since the formats, the clock, the gateway, the mirrors and the store were changed. No case lost data or got a wrong answer.**
Eight new cases found two bugs, both of which refuse something that should work. One is mended, and one is open. A model that wrote none of the product did this work.

## What the list lacked

The brief and the manual were compared with [the list of promises](../../docs/internals/promises.md). These had no row, or only tests without load. All their payments are sealed, and some have deadlines.

| row | promise | case |
| --- | --- | --- |
| N63 | Shards and coordinators may fail in any way. | `shards` |
| N64 | Charters add and remove shards. | `shards-and-charters` |
| N65 | Payees fall back to whole batches, and return. | `fallback` |
| P12 | One account pays through many lanes, beside lying carriers. | `lying-carriers` |
| N66 | View keys rotate beside a standby, and only a payment's parties open it. | `view-keys` |
| N67 | Nodes admit a gateway by a key of the charter. | `admission` |
| N68 | A copy of a bucket proves the log with every node off. | `offline` |
| N69, N70 | Overload spares modest applications, and the audit log is complete. | `overload` |

Until now every reader of the check had all view keys, and no topic had an owner. So nothing had tried G18 under load from the side of a payee or a rival.

## The runs

All ran on 32 cores that other builds and tests kept full, with load averages of 150 to 650.

| build | seed | what ran | outcome |
| --- | --- | --- | --- |
| 51499aa7 | 3421561077 | the 92 earlier cases, in parts | 87 held. Five ordeals did not finish: two met a fault of the harness, and three ran out of time. Run again with that fault mended, all five ran out of time. |
| 51499aa7 | 1 | the eight new cases | Three held. The other five are explained below. |
| 51499aa7 | 3070199366 | all 100, in one run of 1,307 s | 106 rows held. N69 was broken, since that build lacks its fix. N55 needs the lab. |
| b889f24e | 3070199366 | all but the four ordeals with seven validators, in 1,065 s | 107 rows held, and none was broken. N55 needs the lab. |

In the whole run the judge held 8.7 million saved answers against the final logs, and noticed all 129 forgeries of the records. It took about 12,400 s of processor time.
`mixed` finished, and N43 held in its new wording. The lab's cases (`--lab`) were not run, since they need a quiet machine.

## What failed

| case | what happened | cause | what was done |
| --- | --- | --- | --- |
| `overload` | A modest application got 429. | [the product](../bugs/gateway/one-group-took-the-reserve.md) | mended |
| `offline` | A statement did not verify with the founding file. | [the product](../bugs/reading/offline-statement-across-the-first-handover.md) | It is a known issue. The case verifies that statement with the mirrors' tables, and a later one with the founding file. |
| two ordeals | The harness crashed. | It took the new folders of `log/` for files. | It now picks among the same files as before, and those inside the folders. |
| `admission` | No mirror served the final log. | The check's own token was good only at founders. | The harness makes tokens for mirrors. |
| `shards-and-charters` | One current read was refused, while saves took 6 to 9 s. Then the case ran out of time. | The new case demanded more than C4, which allows a refusal. | The read must pass within 90 s. |
| `lying-carriers` | The backlog grew, and payments waited up to 148 s. | Seven validators and three gateways had 0.4 cores together. | The case is unchanged. With over a core and the same seed, it held. |

## The check starved itself

Linux shared the processors among sessions, and all cases were in one. Beside several builds, nine cases got about six cores together, and ordeals took over 1,200 s.
Their clients offer a fixed rate, so a slow ordeal also has a longer log to restore and to read.

Each case now has a session of its own, and the longest start first. The ordeals then took 180 to 724 s on the same busy machine. No limit and no workload was changed.

### `lying-carriers`, starved on purpose

Starvation was only the likely cause of its 148 s, so we later ran that case with the same seed twice at once, with and without the lies, on the release build of 64f30e47.
Both runs shared two cores with other work, at a load of about 180 on 32 cores. These are the waits of the large account's groups of 20 payments, which are offered at a fixed rate:

| the two liars | groups | median | p99 | longest |
| --- | --- | --- | --- | --- |
| tell no lie | 6,194 | 28 s | 50 s | 53 s |
| lie as in the case | 7,238 | 39 s | 71 s | 78 s |

Every group was saved, and every promise held in both. So starvation alone gives waits of that order, and the lies added about half. The median is as bad as the tail, which is the mark of a backlog and not of a stall. It is one run of each.

## What is slow, and within the promises

- A payee that reads whole batches gives up for a minute if it gets too few slots for 3 s. In `fallback` that happened beside a paused and a cut-off mirror, and a payment took 71 s to show. Why those 3 s were slow was not traced. Two such rests in a row would miss the case's 90 s.
- `reading_whole_batches` can stay 1 for up to a minute after the signers are back, because a gateway forgets the range of a finished read only then. It stayed for 43 and 46 s.

## After the last change to the product

The whole check ran once more on the release build of 213b437f, with the new seed 2522214466, beside a run of all tests. It took 1,178 s.
All 100 cases ended, 107 rows held and none broke, and the judge noticed all 129 forgeries. N55 stayed untested, since it needs `--lab`.
