# Judging the last wrong answers

**An independent test of [the mark in a note](../bugs/recovery/a-resumed-process-was-restarted.md),
[the record of found damage](../bugs/storage/a-restart-forgot-found-damage.md) and
[the confirmation of earlier times](../bugs/gateway/two-wrong-clocks-before-the-cut-over.md).** No mark
exposed a sound disk, and no key was paid twice. Four smaller things broke. The tester was a model that
had written none of that code. It also made the repairs below, and nobody else has read those.

## What broke

| two ordinary things | what happened | the rule now |
| --- | --- | --- |
| The runbook for a full disk, on XFS | A full XFS makes no empty file, so `fsck` refused to run, and the runbook stopped at its first step. Full ext4 and btrfs took the note. | On a full disk it warns and goes on, as on a read-only one. A refusal would only have left the damage unread. |
| Damage, on a full XFS | For the same reason `findings-unsaved` cannot be made, so a restart would forget the damage. This was shown on the disk in memory. | That file borrows the reserve. |
| A moved folder, and a kill | The kill fell between the write of the bookmark and that of the name. The sound validator then searched all its stores, which takes days on a large archive. It happened once in 20 rounds of moves, and in the third round on a busier machine. | The name allows both checksums while the bookmark is replaced. On that busier machine, 36 rounds then began no search. |
| A refusal that names a slot, and an operator who checks just that slot | The flag confirms all earlier times, so the folder also forgot later keys, which nobody had checked. The manual's check of two payments had the same gap, since the log's time can stand still between them. | Both ask for all times up to the cut-over. |

## What held

**The mark.** Four clusters of four validators took payments and plain load, and two of them had been
cut over from c7995528 under that load. They went through 228 rounds of faults, most at several
validators at once: kills, also during a start; pauses; refused puts, and puts whose answers were lost;
a witness's folder that was away; changes among two folders and a bucket; moved folders; handovers; and
`fsck`. No validator took its disk for old, or recovered. Every start also rewrites the journal, as a
compaction does. Three of the runs ended with a check of their 6,683 payments, of which each was in the
log once, at its receipt's position. The fourth ended early, with the needless search above.
`checks/cut-over` from c7995528 passed, with a pause of 1.6 s.

By reading, the stamp that is covered is always the last of a commit, and its mark is dropped only once
a later one is witnessed. A note of c7995528 lies before the first mark. Every promise has a record among
the hashed changes, and a vote for a chunk has its header there.

The hash is made on the `commit` thread, and costs the ordering thread nothing. In a profile of a
validator under load, all of the `commit` thread took 7% of the process's time, and the ordering thread 58%.

**The confirmation.** A folder of c7995528 had forgotten a young key by two wrong clocks. Without the
flag, and with the variable set to `false`, the key got 503. A larger folder, the same one made small
again, and an empty one all answered with its first position. An empty variable, or `0`, stops the start.

**The earlier reproductions.** The forks on MinIO 2025-01-20 and on btrfs are refused, and their controls
pass. The script with a leaping clock cannot set up, since a gateway that is two days ahead gets no
payment through. [Its replacement](attacking-keys-and-deadlines.md) pays twice at c7995528, and once now.

## The proofs

| claim | verdict |
| --- | --- |
| [No rule bears more than f wrong clocks.](attacking-the-clock-rules.md#why-no-rule-bears-more-than-f-wrong-clocks) | It holds. The second history has f liars, and W cannot tell it from the first. |
| [Nor wrong wall clocks alone.](../decisions/time/what-rests-on-clocks.md#the-time-of-an-entry) | It holds, if the machines are rebooted, and if an operator or a server that is asked counts as a part of the clock. |
| [The retention rests on clocks.](../decisions/time/what-rests-on-clocks.md#the-retention-of-keys) | It holds **for a narrower claim.** The claim spoke of uptimes, but the proof makes the wall clocks fast too. It now says so. A rule could narrow the assumption, and none can remove it. Lemma 41 holds, since n − 2f honest voters include a right one. |
| [The times before the cut-over need a word.](../bugs/gateway/two-wrong-clocks-before-the-cut-over.md#why-no-rule-can-do-without-it) | The two histories hold, so no rule can check the word. **The claim was too wide,** since a download for each key, or a filter that fits, would do without it. It now excludes those. Without the word the gateway waits, so the assumption binds only an operator who gives it. |
| [An old outbox looks like its backup.](../bugs/gateway/any-outbox-may-be-a-backup.md#why-no-other-fix-is-possible) | It holds. It backs `--forget-earlier-keys`, for which the guarantees had named no proof. |
| [No bounded start remembers damage if the disk took no write.](../bugs/storage/a-restart-forgot-found-damage.md#what-no-bounded-start-can-remember) | It holds as stated, but **it is narrower than the limit.** It needs the witness to be out of reach too, and the program forgets even if that answers. |

The last limit allows no loss that was not allowed before. Take a history in which a finding is
forgotten, and leave out the read that made it. A validator whose disk takes no write promises nothing
new, so all disks and all votes stay the same, and the damage is then unread, which c7995528 also
counted among the f. The guarantees now say "found and recorded" where they said "read", and the runbook
asks for `fsck` after a disk has turned read-only.

## What has moved into the guarantees since c7995528

| the known issue, or the former promise | the assumption now | proof | checked in |
| --- | --- | --- | --- |
| Three issues with disks that are put back | No witness is put back with its disk, and no word to a witness is false. The rest is mended. | [yes](../decisions/recovery/one-witness-at-a-time.md#why-no-rule-can-do-more) | [one review](attacking-the-witness-and-the-seal.md#verdicts-on-the-proofs), and [a second](a-second-reading.md#the-witnesss-proof), which doubts it for a copy of the files at the same path |
| Four issues with time | At most f honest validators have wrong clocks. | above | here, and [before](a-second-reading.md#the-assumptions-since-c7995528) |
| No clock can stop payments. | Progress needs validators that are sure of their clocks. | [yes](../decisions/time/what-no-clock-rule-can-do.md) | [the second reading](a-second-reading.md#the-assumptions-since-c7995528) |
| Keys that count twice after a leap of a clock | At most f uptimes run fast, and `--confirm-earlier-times` is true. | above | here |
| The backup of an old outbox | `--forget-earlier-keys` is true. | above | here |
| Two issues with the export's restores | The export's operator tells the truth. | [yes](../decisions/clients/sealing-the-export.md#what-no-rule-can-remove) | [a review](attacking-the-witness-and-the-seal.md#verdicts-on-the-proofs) |
| A payer that lies with mirrors | G14 and G17 exclude it while no honest mirror is heard. | [yes](../decisions/reading/a-payer-that-lies-with-mirrors.md#why-no-rule-removes-the-rest), for these formats | [a review](attacking-the-clock-rules.md#the-payer-that-lies-with-mirrors) |
| A start read everything. | Damage that could not be recorded counts as unread. | in part, as above | here |

G12 also says that a resumed process can sign twice unawares. That has no proof, and
[a rule could prevent it](../decisions/time/what-rests-on-clocks.md#what-is-no-such-limit). But it is no
assumption, since the accusation is then true.

## The tests that changed

| change | as strict? |
| --- | --- |
| The resumed process that is restarted waits with `until_exposed`. | Yes. No peer has the stamp, so only the witness can expose it. It no longer waits for the next vote, which was not its subject. |
| The gateway's fixture and `former_standby` confirm the earlier times. | Yes. The flag gives the former behaviour, and no assertion has changed. |
| The tests of succession and the simulator mark their stamps. | They are stricter. |
| `MemoryDisk::list("")` lists the top folder. | No test is affected. |
| N11: `fsck` leaves its note while it runs. | Yes, now that it runs on a full disk again. |
| "Wrong dates never lose or double a payment." | It is weaker in words, and only excludes fast uptimes, which the assumptions already did. |

## Not tried

A real snapshot of a process's memory, ZFS, and power cuts on real disks.
