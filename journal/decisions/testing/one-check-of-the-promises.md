# One check of the promises, with its own idea of what counts

**The problem.** Two black-box checks had grown side by side. `checks/outside` had 3,100 lines, and `checks/promises` ran it as a subprocess and sorted its output into rows.
Each had its own clients, record and judge. Signed batches outdated both at once: every rule about payments spoke of envelopes, expiry and first copies.

| option | for | against |
| --- | --- | --- |
| Port both | Two judges might disagree. | Every change to the product is followed twice. The judges already shared their parser of envelopes. |
| Keep only the scenarios | Least work. | It loses seven validators, TLS, hogs, overlapping faults and most lies, which had found the six bugs below. |
| Move the outside check's faults onto the other's harness | One record and one judge, and every fault stays. | The harness must learn n, TLS, partitions and slow links. |

We took the third. The 22 faults and the lies are now `scenarios/harsh.py` and `scenarios/ordeals.py`. They ran in one sequence of about 45 minutes, and are now dealt out among
eight scenarios that run side by side. So a fault meets a younger log than before, and the lies no longer come after all other faults.

**What counts.** The judge could have believed the validators' marks, or the `payer` of their entries. Then a ledger that marked a stale batch would have looked right to every rule.
So the final log is read with its headers, and the judge applies rule X4 itself, payers' signatures included. The marks are one more thing that it holds against that.
The headers also show lanes, so "nothing is invented" is now judged in honest lanes beside a liar, where it used to be left out.

**"Never" needs a record.** It is not enough that a cancelled key is unpaid at the end of a run, since a paused copy might pay it later. The judge asks for the cancellation in the log.

**Cutting a gateway off.** Validators listen for clients on one address, so no route can be taken from a single gateway. Each gets a relay process, which is paused. That is harsher than loss:
all that the gateway signed meanwhile arrives late, after other copies have taken over.

**The cue.** The judge used to ask that a validator at its cue has all slots that it ever had. In the first whole run one gave the cue with 9,213 of 10,361, and had the rest 0.6 s later.
A new disk now restores only its shares, so that rule had become a wrong proxy. The judge gives the whole log 90 s more, and `at-the-cue` asks for the shares themselves, by killing two others at that moment.

**What went.**

- `power-submit-key` cut the state file of `submit --key`, which no longer exists. The runbook for a lost outbox went too, and `lost-folder` retries the same doubted payments at an empty folder.
- The forger's tricks with expiry, and Python's reader with room for 25 payments, need unsigned payments. A new cluster takes none.
- The outside check could record clients against separate machines, whose power was then cut by hand. That was not carried over. Its last version is in the history of `checks/outside`.

The rest of this page is the record of that check, whose faults keep their names.

## What the outside check had found

1. **A wiped validator that restarted while it was catching up forgot that it had chunks to restore.**
   It said `voting`, with nothing to restore, while it held 0 of its former 3,300 slots. That is the
   operator's cue to replace the next disk, so more than f could have lacked old chunks at once. The
   count now runs up to the horizon, which is on disk. It was found by reading the code against G10,
   and `--faults pause lag` shows it on the commit before the fix.
2. **So did one that had lost only the folder `log`.** Its journal was sound, so it did not recover, and
   it said `voting`, with nothing to restore, while it held 91 of its former 907 slots. The journal now
   notes how long the log has been. This too was found by reading, and `--faults pause lose_files`
   shows it on the commit before the fix.
3. **`status` could say that all was restored a moment before it served all.** The two figures came from
   different threads, and one of 31,599 answers had 59,572 of 62,662 slots. They were all on disk, so
   nothing was at risk. The count is now taken against the prefix that the same answer reports.
4. **A gateway failed over its payments, but not its reads.** While its validator was cut off and still answered, a payee
   that polled was told for ever that there was nothing new, and each search for a first copy waited 5 s in vain.
   `--faults cut_off_home` shows it on the commit before `4f8002b`.
5. **A payee whose timeout was shorter than a look back never got its page,** since each retry began that anew. One forged
   payment can call for a look back of 32,768 slots. The gateway now keeps what it has read for the retry. A restart
   still lost it: an exporter that met such payments and was killed every 10 s stood still for minutes. Gateways and exporters
   now keep that progress on the disk, and the forger calls for the longest look back throughout.
6. **Downloads crawled for minutes after a split.** In one run, after `restore_in_turn`, `corrupt` and `split`, ordering went on
   while the honest validators fell 12,000 to 28,000 slots behind in reading, and one never finished its repair. Six minutes later one put its uplink at
   0.3 Mbps, and two their downlinks at under 1.5 Mbps, all on loopback. Reading the code showed two ways in which
   an estimate could hold itself down: chunks lost with a connection looked held up for ever, and so did requests behind a slowed download.
   Each now has a test. With both mended, the same seed kept every promise. That is one run, and the fault had shown in only one of seven.

No run within the assumptions showed a wrong answer or lost a saved transaction.

## Its runs

| commit | where | n | faults | saved | verdict |
| --- | --- | --- | --- | --- | --- |
| `b63f641` | one machine | 4 | all but those of the table, and fewer lies | 179,694 | all held |
| `b63f641` | one machine | 7 | all but those of the table, and fewer lies | 415,190 | all held |
| `b63f641` | three virtual machines | 7 | each loses power alone, and then all three, twice | 163,105 | all held |
| `b63f641` | one virtual machine | 4 | it loses power 8 times | 80,177 | all held but G7, untested: nothing was refused |
| `db97f0b` | one machine | 4 | all but those of the table, and fewer lies | 188,943 | all held |
| `db97f0b` | one machine | 7 | all but those of the table, and fewer lies | 413,601 | all held |
| `db97f0b` | three virtual machines | 7 | each loses power alone, and then all three, twice | 167,747 | all held |
| `db97f0b` | one virtual machine | 4 | it loses power 8 times | 81,422 | all held but G7, untested: nothing was refused |
| `5091700` | one machine | 4 | all of the above | 472,263 | all held |
| `5091700` | one machine | 7 | all of the above | 1,259,049 | G10 broken once: finding 3. All else held. |
| `d79ef5f` | one machine | 4 | all of the above | 469,911 | all held |
| `d79ef5f` | one machine | 7 | all of the above | 1,359,921 | all held |
| `90f0c78` | one machine | 4 | all of the above | 519,804 | all held; no validator took over 0.5 GB |
| `90f0c78` | one machine | 7 | all of the above | 1,346,839 | all held; no validator took over 0.5 GB |
| `90f0c78` | three virtual machines | 7 | each loses power alone, and then all three, twice | 324,331 | all held |

With gateways and exporters, all on one busy machine:

| commit | n | seed | faults | transactions saved | keys saved | keys expired | repeated copies | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `bf3acd8` | 4 | 1 | all but `cut_off_home` | 892,511 | 204,518 | 23,522 | 9,251 | findings 4 and 5. No answer was wrong. |
| `bf3acd8` | 7 | 2 | the same | 2,030,554 | 278,907 | 26,955 | 14,271 | finding 5. All else held. |
| `0086b57` | 4 | 11 | all; patient payees | 622,821 | 164,530 | 14,396 | 9,213 | all held |
| `6d85291` | 4 | 21 | all | 740,188 | 192,769 | 20,659 | 10,723 | all held |
| `6d85291` | 7 | 22 | all | 1,701,863 | 255,819 | 21,822 | 15,333 | all held |
| `ee75594` | 7 | 32 | nine, and no lies | 523,132 | 62,312 | 5,636 | 3,886 | all held |
| `ee75594` | 4 | 31 | all | | | | | **G10 broken: finding 6.** It was stopped during the lies, and not judged. |
| just before `dbd83bd` | 4 | 31 | all | 794,807 | 213,315 | 19,323 | 14,145 | all held |

The virtual machines' power cuts drop all that was not synced, but tear no 4 KiB block. Most came while
the disks were slowed to 500 to 1,500 operations a second, so that more was in flight. The three lost power
one just after another, once with every validator frozen at the same instant beforehand. The clients ran
on a machine of their own. Runs on still older commits, with over 2 million more transactions
and many more spoilt disks, showed nothing but finding 1.
