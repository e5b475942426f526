# Falling back to whole batches

## The problem

With two of three mirrors down, no page had enough attestations, and every payee was blind. Yet the third mirror had the log, and a whole batch needs no mirror's word.

## What was chosen, and what was not

| question | chosen | not chosen, and why |
| --- | --- | --- |
| When does a read fall back? | Once a page has been held for 3 s. That page shows that the slot exists and that a source is up. | As soon as signers fail. A reader with nothing to read would raise alerts, and one with no source would hide the true cause. |
| How does it know that its link allows it? | It tries, and compares the slots that it gets while it waits with those that the log gains. | An option, which nobody would set in time. Or the batches' sizes, which attested pages do not have. |
| How does it know that the signers are back? | It reads one slot with attestations every second. | Their word that they are current, by which a liar could send it back and forth. Or a race of both reads, which whole pages would always win. |
| Who remembers it? | The client, for a range of slots. | Each read, so that every request at a gateway would wait 3 s. Or one flag, with which a reader of old slots that late mirrors lack would make all others download the log. |
| What if too many signers are proven faulty? | The read still fails. | Going on would be safe, but an attack should not pass for an outage. |

A statement does not fall back, since its file must carry attestations.

## What is left

A thin reader spends 3 s of each minute on the trial. A reader that keeps 80 to 100% of the log's pace goes on, and slowly falls behind. With every mirror down nothing is read, though a validator could rebuild single batches.
The judgement of a thin link is tested only against a clock, and not on real links.
