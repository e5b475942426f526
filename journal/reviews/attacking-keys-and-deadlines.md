# Attacking the retention of keys, deadlines and the cut-over

This was a review of [keys that age by beats](../decisions/gateway/keys-age-by-beats.md), [deadlines and `DELETE`](../decisions/gateway/signing-again-and-cancelling.md) and [the cut-over](../decisions/members/cutting-over.md), by a reader who had written none of them.
It read the code for pairs of ordinary events, and then tried those on four validators as processes on one busy machine.

## A retention that was lowered and raised again paid a key twice

A gateway ran with `--keep-hours 24`. One charter lowered the retention to a second, and the next raised it to 24 hours again. An empty folder with the same flag then paid a key that was under a minute old: it counted at slots 7 and 76.

A key has the least retention that any charter has stated since it counted, and the flag was compared only with the present one. So the gateway's refusal ended with the raise, which is the very remedy that the refusal names.
A cut-over whose charter states too little, and is corrected later, has the same form.

| option | why or why not |
| --- | --- |
| Refuse new keys until `--keep-hours` have passed since the raise | It is safe, but stops payments for a day although the log has every key. |
| Let a raise hold for earlier keys | Every folder would have to read again, also where no application retries for that long. |
| **Lack no key that is younger than `--keep-hours`** | Chosen. While the charter states less, the gateway takes no new key anyway, so this only shows after a raise. The same run now has the key once. |

## A clock that runs fast was no true assumption

A batch from before protocol 5 has no beat, and the gateway's own running time stood in for one. The guarantees therefore assumed that this clock does not run fast. A rule can remove that, so it was no assumption.
The sentence also said that the clock may leap, which was false of a leap under the earlier release.

| an old batch's age is | why or why not |
| --- | --- |
| the beats since the cut-over alone | It believes no clock. But a folder that has ever been full lacks old keys and cannot hold the chain, so it would refuse new keys for a whole retention, after a step that cannot be undone. At 1,000 payments a second, the default folder is full after six days. |
| the greater of those beats and what the earlier release has recorded | The last day's keys would be kept for a second day, so a folder would need twice the room. |
| what it has recorded, plus the beats since the cut-over | This was my first plan. An old gateway can run on after the cut-over, and that time would count twice. |
| **what it has recorded, plus the beats since a barrier that was asked for after it had stopped** | Chosen. The spans cannot overlap, and no clock of this release has a say. It costs one barrier for each folder. |

The folder stores that barrier's beat. `head` may be 10 s old, so the gateway now asks for a fresh one. Each of three mutants fails a test: the own clock adds to the age, beats count from the cut-over, and beats add nothing.

That still believed a leap under the earlier release, which I first listed as a known issue. But the earlier log has a second witness: its minutes. A head start now counts only as far as those agree, from the first batch
of the folder's segment to the last block before the cut-over. That costs one read for each segment at the conversion, and at most a minute of age, or the quiet time before that batch. A log without minutes gives no head start.
A folder that has forgotten too much then reads the whole chain, or says 503 if that does not fit.
On real processes, a gateway of c7995528 whose clocks had leapt by two days paid a key twice after the cut-over without this rule, and once with it. A full folder whose clock was right paid 0.4 s after its start.

What remains takes both a leap of the gateway's clock and a wrong time in the earlier log. Only the first row removes that, at the price of a day's outage for every full folder, so the guarantees state it.

## A wrong clock disturbs a second gateway

A takeover has no timestamp, so it counts even if its gateway's clock is an hour ahead. With one pending key, that gateway takes the chain from a healthy one again and again, and pays nothing.
The chain's own tests show that, and it was not tried on real processes. It is a known issue. A fix must let the gateway find out that the clocks agree again without taking over.

## What held

| attack | result |
| --- | --- |
| Twelve applications post, cancel and ask at two gateways, with deadlines from a second ago to an hour ahead. Gateways, one validator and all processes are killed, a gateway is paused, and the log is stalled three times, once with a kill and once with a failover. | In three runs, one before the fixes and one after each, 29,668 requests got answers about 8,534 keys. 6,135 were paid, 1,099 late and 1,450 cancelled. Each answer agreed with the log, and with both gateways, a copy from the middle of the run and an empty folder. No key counted twice, and none that was pending was lost. A read by topic agreed with the whole log. |
| The gateway's date leaps by two days, and is set right, with and without a restart in between. | It says 503 with both clocks, and answers known keys. It pays its pending key unasked 1.8 s after the correction, and each key once. |
| The four steps of the cut-over, with a folder that has forgotten keys, and whose old gateway takes three more after the handover. One of those is cancelled after the switch. | With a retention of 45 s, which the folder had not run for, it says 503 for 61 s, as documented. Two keys are then paid once, and one is cancelled. |
| `dev` cuts such a folder over, with pending keys, and is killed at 168 moments, each 2 ms later than the last. | The next start opens it, with the same outcomes. |

The figures for paid keys count the log, so they include keys whose requests got no answer. Lists with `DELETE`, and a thief beside the idle writer's batches, were only read. They showed nothing.

## The tests that had been replaced

- **A leap of the writer's clocks.** The reproduction that leaps two days ahead now gets 503 before it can test anything. One that starts two days late and leaps to the true time has the same leap, and is as strict: the key counts twice at c7995528, and once now.
  `the_writers_own_folder_forgets_no_young_key_after_its_clock_has_leapt_or_raced` is stricter, since its clock also races.
- **A restart between two daily runs.** With a real retention of 60 s this passes. It cannot run at c7995528, whose retention is in whole hours, and an idle writer's batches now hide what the restart had lost.
  So it is the weaker check. `an_empty_folder_holds_one_run_although_the_gateway_was_restarted_between_two` is the strict one, since no empty batch is ordered in it.
- **The export under kills** had had 40 kills among unsigned payments. Since those are now stored beforehand, the exporter passed them within 1 to 5 kills. The test now exports them again and again until 40 have fallen there, and checks every row each time.
