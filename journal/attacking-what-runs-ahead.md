# Attacking what runs ahead of the witness

**[Rule K7](two-writes-of-the-witness.md) bore every crash that we tried. Both faults that we found need a validator that has lost its memory in another way.**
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

RESULTS
