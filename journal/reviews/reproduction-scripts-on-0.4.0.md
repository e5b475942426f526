# The reproduction scripts of the last review, run on 0.4.0

The review of c7995528 left a script for each bug that it had shown on real processes: 11 for open bugs, and 99 for bugs that were mended by then.
A model that had written none of the code ran all of them on a release build of 51499aa7. The machine had 32 cores and a load average of 100 to 650, so no figure here is a benchmark.

| scripts | pass as written | pass once adapted | cannot set up their case | show their bug |
| --- | --- | --- | --- | --- |
| lost data and wrong answers | 2 | 1 | 0 | 0 |
| a firm stops paying | 4 | 1 | 0 | 0 |
| buckets and databases | 1 | 2 | 0 | 0 |
| mended before c7995528 | 77 | 20 | 2 | 0 |

The controls of the 11 pass in the same way, apart from that of the script about 64 million keys, which was not run. The controls of the 99 were not run.

## Why some need adapting

Each cause is a deliberate change, so the product was not changed to suit a script.

| since c7995528 | the adaptation |
| --- | --- |
| Validators do not carry the batches of a gateway whose date is ahead. Scripts that let days pass by faking both of its clocks get 503, with the two times. | Only its monotonic clock leaps. |
| Payments are sealed, and a reader needs view keys. | `view.keys` is copied beside the script's copy of the cluster file. |
| The exporter never creates or adopts tables by itself, and their guards are triggers. | The script runs `export-tables create` or `adopt`, and no longer demands tables without triggers. |
| A cluster of 190bdfcc goes through c7995528 and the cut-over. An imported outbox pays new keys only with `--forget-earlier-keys`, and pending ones only when they are retried. | The script takes those steps. |

## The 11 open bugs

| bug | result | the project's test |
| --- | --- | --- |
| a fork on MinIO 2025-01-20 | As written: the server is refused as a witness. | |
| a fork through a btrfs subvolume | As written: each start is refused. | |
| a gateway pays twice after its clock leaps | With a true date and view keys, the key counts once. So it does if the validators' dates leap too. Both adapted copies still pay twice on c7995528. | `the_writers_own_folder_forgets_no_young_key_after_its_clock_has_leapt_or_raced` |
| nothing is paid after a stall, with `--deadline` | As written: 1,000 are saved and none is cancelled a second. | |
| 9,000 connections stop all payments | As written: 3,872 are saved a second, against 6,088 with 1,500 connections. | |
| a gateway slows beyond 64 million keys | As written, but for a longer timeout, since it took 19 minutes: the paying thread takes 5.3 µs a payment with 82 million keys, and 3.7 µs at first. The script goes by that. The rate fell from 60,500 to 22,800 a second, while other work on the machine rose; the two were not separated. | |
| an empty folder cannot pay after a restart between two daily runs | With a retention of 60 s and a real wait in place of a faked day, it pays after 2 s. So it does after a failover. | `an_empty_folder_holds_one_run_although_the_gateway_was_restarted_between_two` |
| fetching receipts holds up payments | As written: the other application waits 0.13 to 0.22 s. In the control, which fetches 3.5 times as many receipts, it waited 2 to 3 s on the gateway's two shared cores. | |
| a lost answer from a bucket halts a validator | With view keys: no halt, and all payments are right. | `a_put_whose_answer_is_lost_or_that_fails_costs_no_write` |
| a bucket that takes one write a second never saves | As written: it saves, and names the remedy. | |
| `pg_repack` stops the export | With created tables, the export goes on. | `pg_repack_does_not_stop_the_export` |

## The 22 older scripts that do not pass as written

| scripts | adapted by | the project's tests |
| --- | --- | --- |
| an export undoes a restore; a read by topic at one mirror gets nothing | creating and adopting tables | `an_exporter_waits_for_its_tables_while_a_dump_is_restored` |
| unreadable proofs revive retired keys; wrong clocks empty later statements; a payment after a stall is backdated | view keys alone | |
| three in which a thief's clock makes a spare key pay twice | a true date, and no `--stolen-since`, which is gone | `a_thiefs_times_age_no_key_at_an_empty_folder_with_the_stolen_key_or_the_spare`, `a_thiefs_times_make_a_spare_forget_no_key_even_if_its_folder_has_read_them_before` |
| two in which a low `--keep-hours` pays twice; a key that a starting gateway holds | a true date | `an_empty_folder_calls_no_young_key_new_whatever_times_its_writer_has_signed`, `a_retention_that_was_lowered_and_raised_again_loses_no_key_that_applications_still_retry` |
| a folder that is copied over another | a true date | `any_parts_of_a_young_folder_can_be_copied_over_an_old_one` |
| six about imported outboxes: a standby, a key that got 410, a flipped bit, a backup, a receipt that changed, and a missing alert | the way through c7995528 | `an_empty_folder_that_starts_before_the_outbox_pays_no_earlier_key_again`, `a_backup_of_an_outbox_pays_no_key_that_its_original_may_have_cancelled`, `no_damage_to_an_outbox_stops_the_start_or_has_a_key_paid_twice`, `a_backup_from_the_upgrade_does_not_pay_its_pending_keys_again_after_the_retention`, `a_receipt_that_the_outbox_lacked_is_fetched_once`, `a_key_that_waits_for_an_import_is_refused_and_counted` |
| a payer with the last key number | signing its view key too | `a_key_with_the_last_number_is_refused_and_one_that_is_in_force_can_be_struck_off` |
| an expelled liar's claim | editing the number at its new place | `a_release_that_only_a_few_have_heard_of_holds_up_no_new_disk` |
| a lagging validator says that the log has no time | **Not adapted:** no running log lacks time now. | `a_validator_that_missed_a_charter_cannot_deny_that_the_log_has_time` |
| a leaver's piece loses its mark at a restart | **Not adapted:** as on c7995528, the piece never reaches the member without a quorum. | `a_leavers_piece_is_never_offered_again_after_a_restart_and_its_height_is_not_reused` |

A leap of a gateway's monotonic clock now counts for at most 20 s. So the seven scripts with a true date no longer get a false running time into the log, and are weaker than they were. The tests beside them sign such times directly.

## The smaller finds, which had no script

| find | now |
| --- | --- |
| `verify` took 40 ms a receipt once keys were retired | 3,000 receipts took 2.8 s online and 0.9 s offline. `--renew` asks for each receipt by itself, and took 23 s. |
| after the death of a gateway that had just taken over, the other refused for 6 to 7.5 s | It paid after 1.2 to 1.6 s, in five tries. |
| `gateway --json` printed a line that was not JSON | All 40 lines of starts, takeovers, a reload and a stop were JSON. |
| the help of `--deadline` omitted that a late payment can be saved | It says so. |
| the banner of `dev` suggested a `submit` that paid nothing | Its command makes a payment. |
| the runbook for more seats omitted `cluster.toml` | It names the file. |
| a healthy handover logged a dropped batch | Eight handovers under load, four of them with new keys, logged no warning and no dropped batch. |
