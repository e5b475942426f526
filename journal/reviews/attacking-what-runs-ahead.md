# Attacking what runs ahead of the witness

**[Rule K7](../decisions/recovery/two-writes-of-the-witness.md) bore every crash that we tried. Both faults that we found need a validator that has lost its memory in another way.**
This review was made apart from the work on the rule: first of Lemmas 43 and 44 against the code, then in the simulator, and then on real processes.

## What broke

**A process that was resumed from a snapshot took its original's stamp for its own.** The two share an incarnation, and give the same counters to different votes.
The resumed one syncs some steps before its write to the witness fails. It then read the witness again, found a counter that its disk lists, and went on, although the original's votes were not on that disk.
The nonce in a bucket's note made the write fail, and nothing remembered why. This was possible before K7, for the steps of one sync. Now the disk runs on for as long as the write takes to fail, for up to 2,000 steps.

| option | verdict |
| --- | --- |
| After a failed write, count every later stamp that this process has not tried to write as forgotten. | Taken. It changes no format, and costs nothing while writes work. |
| Recover after every refused write. | A file server can refuse a rename for that rename's own effect. If more than f share the server, the log would stop for good. So only a bucket's refusal counts as certain. |
| Let the counter leap with each write that succeeds, so that the original soon outruns its twin. | It would survive a restart. But a recovery's own leap and the bound for each epoch both assume small steps. |
| Draw a tag for each sync, and keep it in the journal and in the note. | It alone is exact across a restart, and changes the journal and both kinds of note. Until then the restart is a known issue. |

**An owner blamed honest voters for votes on a header that it had forgotten.** A lane vote named only its height, so one on the forgotten header looked false, and its voter was ignored for a while.
Seed 251 had shown that after a roll-back with no witness, and the simulator's check of trust had been relaxed for such owners. But a resumed process can do the same beside a witness, and so can one that recovers into too low a generation (K5).
A vote now comes with four bytes of its header's digest, and the check spares nobody again.

## What held

| attack | outcome |
| --- | --- |
| On paper: power cuts between a send and its sync, disks that go back to the last stamp, two cuts in view 0, own votes, acks on a block that no disk keeps, handovers, and failures of the `commit` and `cover` threads | no fault |
| The seeds give all validators the same witness, so no leader or carrier ever forgot a whole payment. We played 315 histories of nine families with one witness of 900 ms and others of 3 to 150 ms. Crashes put each disk back by almost one write of its own witness. | No promise broke. Five histories of leases gave up, as below. |
| A leader or a carrier forgets whole payments that the others have saved | holds, and is now a story |
| Four processes with buckets of 50 ms under load. Twelve times, one or all were copied, ran on for up to 1.2 s while their puts hung, were killed, and got the copy back. | All 86,400 payments kept their positions, over 10,000 of them answered between a copy and its kill. Nobody recovered, accused or ignored anybody. |
| `witness`, `power-storm`, `power-handovers` and `power-hung-syncs` of `checks/promises` | held |

## What is slow

When liars or absent validators made a witness of 900 ms part of every quorum, a block took 2 to 10 s, and those five histories did not reach the end of their lease in time.
The view timeout allows for the validator's own witness, and for at most 250 ms of that, so such views time out. The log goes on.

Two validators that are given the same `witness.bucket` share the object on which a start tries the bucket's conditions. By the code, a start can then fail that trial and repeat it. The manual forbids it, and nothing checks that.
