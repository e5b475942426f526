# What became of the known issues of 190bdfcc

The README of 190bdfcc listed 33 open bugs. Many had been worked on one by one, and each fix had added an exception. We guessed that a few root choices caused most of them, and replaced those instead.
This page checks that guess. The numbers follow that README's order.

Of the 33, 15 are gone, 4 are narrower, 1 is now stated as a limit, and 13 are as they were. Signed batches ended seven, and one failover for all clients ended four. No redesign touched the pacing of links or the budgets of the client port, and most of what is left is there.

## Gone

| | the issue | what ended it | a test that passes |
| --- | --- | --- | --- |
| 2 | A gateway on a backup paid a retried key again. | [Signed batches](../decisions/gateway/gateway-chain.md): only a batch that extends the account's chain counts. | `a_backup_that_is_given_a_key_before_it_can_read_the_log_does_not_pay_it_again` |
| 3 | So did one of two running copies. | Signed batches | `two_copies_that_get_the_same_keys_at_once_give_the_same_positions` |
| 5 | After a long stop, a gateway read all slots since before it paid. | Signed batches: it reads only its own account's batches, and none if it is the only writer. | `restarts_and_a_hung_or_dead_validator_cost_a_lone_gateway_no_download` |
| 6 | A gateway whose first start had reached no validator searched the whole log. | Signed batches | `an_empty_folder_reads_its_chain_from_validators_that_only_vote` |
| 7 | A stranger could make a gateway's upgrade wait for its operator. | Signed batches, and [an import](../decisions/gateway/importing-earlier-outboxes.md) that asks nobody | `a_payment_in_the_name_of_an_outbox_without_seals_answers_for_nothing_else` |
| 8 | Saved payments stayed pending at a gateway with a small disk. | Signed batches: the gateway makes the batch, and cuts receipts from it on demand. | `a_full_folder_has_every_key_in_135_bytes`, `a_key_whose_batch_was_dropped_for_room_gets_the_same_answer_from_the_log` |
| 9 | A `Submit` stream of tiny requests broke. | [A smaller window](../bugs/testing/test-client-and-small-frames.md) for each stream | `a_stream_of_very_many_tiny_requests_is_held_back` |
| 12 | An answer that came at under 4 KB/s counted as silence. | [Hedged reads](../decisions/reading/hedged-reads.md) | `a_receipt_arrives_at_3_kb_a_second_too` |
| 13 | A Python call timed out behind several hung validators. | [Python on the Rust library](../decisions/clients/python-on-the-rust-library.md) | `test_a_call_gets_past_f_validators_that_hang` |
| 14, 15 | A Python read on a thin link failed beside a hung spare, or stalled beside one that was behind. | Python on the Rust library | `test_an_answer_that_takes_many_timeouts_arrives_beside_a_spare_that_hangs_or_is_behind` |
| 16 | Garbage in the state of `submit --key --lines` refused a line for good. | Signed batches: the command pays through a gateway, and has no state. A run that 190bdfcc began must still be [finished under a new key](../../docs/upgrading.md#submit---key). | `lines_count_once_though_their_gateway_and_its_validator_die_with_them_under_way` |
| 20 | `read_bytes_per_s` did not bound all reads of the disk. | [Nothing is read beyond a page.](../bugs/reading/readers-that-timed-out-on-their-rate.md) | `a_rate_bounds_the_disk_reads_of_a_limit_that_leaves_out_a_large_batch` |
| 26 | A validator that only voted downloaded the log after a lost disk, though its bucket had its chunks. | [Restoring by chunks](../decisions/storage/ending-releases.md) | `a_validator_that_only_votes_fetches_none_of_the_shares_that_its_archive_has_kept` |
| 28 | The archive's size began at 0 after each start. | [A listing after the start](../bugs/storage/archive-size-after-a-restart.md) | `the_size_of_the_archive_outlasts_a_restart` |

## Narrower

| | the issue | what is mended | what is left |
| --- | --- | --- | --- |
| 1 | A validator on a backup voted at once, which could fork the log beside f liars. | A copy notices that it is one, and [a witness](../decisions/recovery/the-witness.md) exposes a snapshot (`a_copy_or_a_witness_keeps_an_old_disk_from_voting_though_no_peer_exposes_it`). | A snapshot of the device with no witness counts among the f. No protocol can tell it from a restart, so it stands in [the fault model](../../docs/guarantees.md#what-no-protocol-can-do), and not among the bugs (`a_snapshot_of_the_device_with_no_witness_counts_as_one_more_liar`). |
| 11 | A large submission never got through a very thin link. | [The ports and the library wait for it](../bugs/testing/large-upload-on-a-thin-link.md) (`a_payment_of_1_mb_gets_in_over_a_link_of_40_kb_a_second`, `a_pinned_client_sends_1_mb_at_5_kb_a_second_without_starting_again`). | A plain transaction's copies share the link if its client may fail over (`a_client_that_fails_over_sends_1_mb_at_5_kb_a_second`). |
| 19 | A client with `read_bytes_per_s` timed out while it waited for its rate. | A receipt no longer waits behind pages (`a_client_that_waits_for_its_rate_for_a_receipt_does_not_time_out`). | The other waits are still silent (`a_receipt_that_waits_for_an_earlier_one_does_not_time_out`). |
| 25 | After an upgrade from 77a5a8b, a released unclean batch kept a validator restoring. | [Validators learn from each other what was released](../decisions/storage/ending-releases.md) (`a_release_that_only_a_few_have_heard_of_is_shown_by_its_acks`). | Without the release's acks, a new disk can wait for a validator that is down (`a_release_of_77a5a8b_that_only_a_few_have_heard_of_holds_up_no_new_disk`). |

## Not mended, and now stated as a limit

Issue 4 was that whoever can write to k buckets can change the padding of a liar's mended batch from before archives had tags. That takes more than f faults, changes no transaction, and
[cannot be told from the truth](../../docs/guarantees.md#what-no-protocol-can-do). Its failing test was deleted. `forged_recodings_that_give_the_true_leaf_change_no_transaction` shows what does hold.

## Still listed

Each is in [KNOWN-ISSUES.md](../../KNOWN-ISSUES.md).

| | the issue | a test that is expected to fail |
| --- | --- | --- |
| 10 | A gRPC `Read` without `parts` fails on a batch of over 4 MiB. [Splitting it unasked gave wrong answers](../bugs/gateway/pages-too-large-for-grpc.md). | `whole_batches_need_no_higher_limit` |
| 17 | Late readers of a topic may never catch up. | `a_late_reader_of_slots_without_outlines_costs_little_more_than_its_payments` |
| 18 | Reads of archived slots wait behind reads of lost ones. | `many_clients_recalling_lost_slots_do_not_block_other_reads` |
| 21 | A payee whose topic nearly fills its link is late after a burst. | `a_payee_whose_topic_nearly_fills_its_link_works_off_a_backlog_in_time` |
| 22 | Delays that grow without end can stop a download. | None, as before. It is [known by reasoning alone](../bugs/network/growing-delays.md). |
| 23 | A damaged own batch holds up submissions. | `a_damaged_own_batch_holds_up_no_submission_while_the_archives_of_the_peers_are_down` |
| 24 | Junk behind `log/index` keeps an idle validator restoring. | `junk_behind_the_index_is_not_waited_for_beside_a_lost_journal` |
| 27 | `fsck` passes some harmless damage. | `fsck_reports_a_damaged_index_that_has_only_rows_of_the_last_segment` |
| 29 | Liars take half of a link with bytes that nobody asked for. | `liars_among_256_leave_80_mbps_too` |
| 30 | Floods make a validator misjudge its link. | `liars_that_flood_f_others_do_not_hide_a_queue` |
| 31 | A tiny miscoded batch costs each reader 38 KB. | `a_tiny_mended_batch_costs_a_reader_a_few_times_as_much_as_a_clean_one` |
| 32 | Downloads do not fill an uplink with a shallow queue. | `a_shallow_uplink_is_filled_with_any_seed` |
| 33 | After a collapse, a link is underused or has a standing queue. | `a_lossy_link_is_filled_after_a_fall_with_any_seed` |
