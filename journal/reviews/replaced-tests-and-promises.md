# The tests and promises of 190bdfcc that 0.3.0 replaced

A redesign deletes tests along with their code, and could so drop a guarantee unnoticed. Before the release we compared the names of all Rust and Python tests at both commits, found the commit that removed each, and looked for its successor.
We compared the rows of [the promises](../../docs/internals/promises.md) too. None was deleted, C1 to C5 are unchanged, and [the changelog](../../CHANGELOG.md#promises-that-were-replaced) has each changed row before and after.

| of 1,902 tests | |
| --- | --- |
| have the same name and body | 1,393 |
| have the same name and another body | 230 |
| were renamed, and share at least half of their text with the new test | 46 |
| were deleted or rewritten | 233 |

The second group was not read test by test, and a change in a helper does not show here. The cases of `checks/outside` [moved to the check of the promises](../decisions/testing/one-check-of-the-promises.md).

## What has no successor

- **Old keys with outer spaces.** The import treats them like keys with quotes, but only those are in the test's folders. A unit test now shows that both get the same alias.
- **Outboxes of the unreleased builds between 77a5a8b and 190bdfcc.** The tests of their formats went, and only those of the two releases are tested.
- **The padding of an old mended batch.** That test was expected to fail, and the issue [is now stated as a limit](the-known-issues-of-190bdfcc.md#not-mended-and-now-stated-as-a-limit).

## Signed batches replaced the outbox

Seals, expiry, searches, the check for copies and the old index are gone, and so are their tests ([gateway-chain](../decisions/gateway/gateway-chain.md)). The promises P1 to P4, G13, N18, N24 to N26, N28, N29, N31, N35 and N37 changed.

What they guarded is now tested in `chain/tests`, `gateway/tests/folder`, and `copies.rs`, `folders.rs`, `deadlines.rs` and `thin_link.rs` of `cli/tests/cluster/gateway`. Old outboxes are tested in `cli/tests/cluster/upgrade.rs`,
on folders that 77a5a8b and 190bdfcc really wrote.

<details><summary>The 147 tests that went</summary>

- `python/tests/test_gateway.py`: `test_a_payment_that_expires_is_told_apart_from_other_refusals`
- `cli/tests/cluster/commands.rs`: `dev_pays_at_once_from_the_outbox_of_an_earlier_release`
- `cli/tests/cluster/gateway/expiry.rs`: `a_payment_that_is_in_the_log_twice_is_answered_with_the_copy_that_readers_see`, `a_first_copy_is_given_once_one_validator_has_downloaded_it_and_no_other_before`, `past_their_expiry_payments_that_had_arrived_are_saved_and_the_others_expire_for_good`
- `cli/tests/cluster/gateway/folders.rs`: `a_moved_folder_answers_its_keys_with_no_validator_and_pays_once_the_log_has_cleared_it`, `one_validator_that_downloads_is_enough_to_clear_a_moved_folder_and_to_expose_an_old_one`, `a_backup_pays_nothing_also_if_no_payment_since_had_room_for_a_seal`, `a_copy_that_was_cleared_while_the_original_was_idle_does_not_pay_what_that_has_paid_since`, `a_running_original_stops_once_its_copy_has_paid`, `a_backup_that_is_put_back_in_place_finds_that_out_unasked`, `so_it_does_while_only_one_validator_downloads`, `and_on_a_link_so_thin_that_the_page_with_the_seal_takes_over_a_minute`, `a_backup_in_place_does_not_pay_a_retry_that_comes_before_it_has_read_the_log`, `only_the_first_payment_after_a_restart_waits_for_a_download`, `a_stranger_who_writes_to_the_outbox_s_topics_does_not_keep_it_from_being_moved`, `a_payment_that_is_sent_again_gets_a_receipt_that_takes_over_a_minute_on_its_link`, `a_full_outbox_is_not_ready_and_forgets_no_key_whatever_the_date`
- `cli/tests/cluster/gateway/foresight.rs`: `somebody_who_foresees_a_payment_cannot_stop_it`, `a_gateway_turns_from_a_liar_that_proves_only_the_early_copy`, `so_does_the_library`, `a_gateway_that_gets_only_early_copies_learns_the_outcomes_at_the_expiry`
- `cli/tests/cluster/gateway/grpc.rs`: `a_known_key_is_answered_beside_a_new_one_in_a_full_outbox`, `a_key_is_answered_beside_one_whose_record_cannot_be_read`, `a_new_key_in_a_full_outbox_does_not_fail_the_requests_around_it`
- `cli/tests/cluster/gateway/keys.rs`: `an_odd_key_that_an_earlier_version_has_taken_is_still_answered`, `a_padded_key_of_an_earlier_version_is_not_paid_again_by_post`
- `cli/tests/cluster/gateway/large_proofs.rs`: `payments_whose_page_proofs_would_fill_the_disk_are_saved_with_compact_ones`, `payments_whose_proofs_fit_do_not_wait_for_a_compact_proof_of_another`, `one_validator_s_download_is_enough_for_those_whose_proofs_do_not_fit`
- `cli/tests/cluster/gateway/long_stop.rs`: `a_gateway_whose_keys_wait_for_old_slots_says_so_and_recovers_unasked`, `a_restarted_gateway_pays_while_the_slots_since_its_stop_cannot_be_read`
- `cli/tests/cluster/gateway/pauses.rs`: `a_gateway_pays_while_its_only_validator_lags_also_after_a_pause`
- `cli/tests/cluster/gateway/refusals.rs`: `a_missing_or_empty_folder_becomes_an_outbox_only_when_that_is_asked_for`
- `cli/tests/cluster/gateway/runbook.rs`: `after_the_loss_of_an_outbox_each_payment_in_doubt_is_made_exactly_once`
- `cli/tests/cluster/gateway/seals.rs`: `payments_with_no_room_for_their_seal_wait_until_it_is_saved_also_after_a_restart`, `so_do_those_that_are_too_much_to_download_again`
- `cli/tests/cluster/gateway/searches.rs`: `what_a_hung_home_had_ordered_is_found_without_it_and_shares_its_proofs`, `a_payment_whose_slots_cannot_be_read_holds_up_no_other`, `a_search_ends_on_a_link_that_is_too_thin_for_its_first_timeouts`, `a_gateway_that_could_not_search_says_so_and_takes_no_new_payment`
- `cli/tests/cluster/gateway/upgrades.rs`: `a_backup_from_before_seals_does_not_repeat_a_payment_that_it_has_found`, `nor_one_that_is_retried_before_it_can_read_the_log_and_across_a_crash`, `nor_one_that_is_saved_only_after_it_has_read_the_log_to_the_head`, `the_wait_of_a_converted_outbox_ends_with_no_operator_also_in_an_idle_log`, `an_upgraded_outbox_that_has_begun_to_pay_reports_imitations_and_no_stranger_can_stop_it_so`, `one_that_a_stranger_has_imitated_before_that_pays_for_good_after_one_word_of_its_operator`, `imitations_that_do_not_count_or_are_in_another_name_do_not_stop_a_converted_outbox`, `no_imitation_takes_a_key_or_answers_for_it_whether_it_differs_from_the_request_or_not`, `of_two_copies_that_are_both_cleared_only_the_one_that_pays_first_goes_on`, `a_cleared_copy_does_not_repeat_what_an_original_on_the_old_release_has_paid_since`
- `gateway/src/courier.rs`: `a_settlement_is_counted_only_once_it_has_room`
- `gateway/src/large_proofs.rs`: `slots_take_turns_and_hold_their_room_until_they_are_settled`
- `gateway/src/pauses.rs`: `a_gap_by_either_clock_is_a_pause_and_a_date_that_is_set_back_is_none`, `a_look_that_a_pause_has_interrupted_is_made_again`, `another_pause_renews_the_wait`, `the_wait_ends_though_no_look_does`
- `gateway/src/searches.rs`: `after_a_long_outage_three_validators_that_hang_hold_a_payment_for_under_a_minute`
- `gateway/tests/outbox/bursts.rs`: `bursts_of_large_payments_wait_for_each_other_and_can_use_the_whole_budget`, `requests_that_are_larger_than_a_segment_do_not_fill_the_disk_either`, `a_request_that_is_too_large_for_the_rest_of_the_disk_is_refused_but_its_payments_alone_are_not`, `on_a_roomy_disk_the_whole_budget_can_be_pending`, `single_payments_are_all_settled_at_once_though_each_has_a_proof_of_its_own`, `a_settlement_that_finds_no_room_waits_until_keys_are_old_enough_and_halts_nothing`, `no_proof_is_so_large_that_its_payment_must_wait`, `single_payments_beside_a_bulk_load_need_not_wait`, `no_compact_proof_is_wanted_for_a_usual_one_or_on_a_roomy_disk`, `nor_need_those_of_a_large_request_that_a_liar_has_scattered`, `the_known_keys_of_a_request_need_no_room`
- `gateway/tests/outbox/compaction.rs`: `an_outbox_whose_index_is_no_longer_compacted_halts_and_goes_on_when_it_is_opened_again`, `a_pile_of_tables_that_cannot_be_compacted_is_given_up`, `an_opening_on_a_full_disk_gives_up_a_pile_of_tables_but_no_compact_index`, `a_pile_of_more_than_255_tables_makes_no_key_unknown`, `nor_does_it_stop_the_start_whatever_their_numbers`, `a_quarter_more_than_the_budget_holds_small_payments_and_a_merge_of_their_index`, `an_index_that_has_its_96_bytes_a_key_takes_nothing_from_the_budget`, `merged_tables_are_deleted_with_the_next_segment`, `no_merge_is_begun_without_room_for_it`
- `gateway/tests/outbox/conversion.rs`: `it_pays_nothing_until_all_that_was_under_way_has_expired_and_then_by_itself`, `once_it_has_found_what_its_original_has_paid_it_only_answers_and_finishes_what_it_had_sent`, `it_repeats_no_payment_however_many_a_stranger_has_made_before_that`, `it_repeats_no_payment_whose_retry_names_fewer_topics`, `nor_one_whose_retry_has_other_data_or_lacks_the_spaces_round_its_key`, `it_repeats_no_payment_that_its_original_still_has_under_way`, `one_that_an_operator_vouches_for_pays_from_a_new_head_on_and_no_stranger_can_stop_it_then`, `of_two_cleared_copies_that_begin_to_pay_at_once_the_log_lets_at_most_one_go_on`, `a_stranger_cannot_make_an_upgrade_wait_for_an_operator`, `an_imitation_answers_no_request_even_if_it_is_in_the_name_of_two_outboxes`, `what_it_has_found_outlasts_a_restart_and_the_loss_of_the_index`, `a_stranger_s_payments_take_no_room_and_no_key_and_an_operator_overrules_them_once_for_all`, `one_that_has_paid_on_after_an_earlier_conversion_reads_from_before_that`, `one_of_the_third_format_keeps_its_reading_and_is_suspect_if_it_has_noted_any_payment`, `a_power_cut_at_any_write_does_not_make_it_repeat_a_payment`
- `gateway/tests/outbox/damage.rs`: `no_flipped_bit_and_no_deleted_file_makes_a_key_unknown`, `a_damaged_old_record_costs_only_its_own_key`, `an_outbox_that_lacks_one_of_its_folders_is_refused`, `the_outbox_of_another_cluster_is_refused`, `records_that_are_older_than_their_index_are_refused_at_every_start`, `settled_payments_that_are_older_than_the_pending_ones_are_refused_also_without_an_index`, `a_manifest_that_is_older_than_its_segments_is_refused`, `a_damaged_last_record_after_a_power_cut_does_not_pass_for_a_torn_tail`, `a_read_that_fails_for_a_while_is_not_called_damage`
- `gateway/tests/outbox/envelopes.rs`: `seals_and_salts_outlast_restarts_and_the_deleting_of_segments`, `a_payment_without_room_for_a_seal_or_a_salt_is_sent_without`
- `gateway/tests/outbox/false_alarms.rs`: `a_sound_outbox_goes_on_after_a_power_cut_at_any_write`
- `gateway/tests/outbox/faults.rs`: `power_cuts_failed_syncs_and_a_full_disk_lose_and_double_nothing`
- `gateway/tests/outbox/first_format.rs`: `it_keeps_its_keys_and_its_envelopes`, `its_keys_keep_their_ages`, `one_date_that_is_far_ahead_neither_makes_young_keys_old_nor_keeps_it_full`, `it_is_to_read_the_log_from_its_last_payment_and_a_new_outbox_is_not`
- `gateway/tests/outbox/fourth_format.rs`: `it_keeps_its_keys_and_its_home_and_only_its_format_is_raised`
- `gateway/tests/outbox/index.rs`: `with_any_file_of_the_index_emptied_or_deleted_the_next_start_knows_every_key`, `an_index_with_damaged_tables_is_made_anew`, `a_table_that_drops_out_of_the_list_of_tables_makes_no_key_unknown`, `an_index_is_not_used_with_any_byte_of_its_list_of_tables_changed`
- `gateway/tests/outbox/keys.rs`: `a_key_belongs_to_its_first_payment_within_a_group_while_pending_and_once_settled`, `an_outcome_is_told_only_once_it_is_synced`, `a_second_outcome_is_never_written`, `a_start_reads_only_the_newest_records`, `after_a_restart_payments_are_sent_in_the_same_order`
- `gateway/tests/outbox/limits.rs`: `while_too_much_is_pending_only_known_keys_are_answered`, `a_request_that_must_wait_for_memory_is_looked_up_no_further_than_its_first_new_key`, `a_full_outbox_refuses_payments_until_its_oldest_keys_are_old_enough`, `keys_are_forgotten_only_for_room_and_the_disk_stays_within_its_budget`, `a_settled_key_takes_no_more_disk_than_the_receipt_that_it_is_answered_with`, `keys_age_across_restarts_and_a_full_outbox_has_room_again_without_being_asked`, `one_payment_that_stays_pending_does_not_fill_the_outbox_or_revive_settled_ones`, `a_forgotten_key_is_not_pending_again_after_a_start`
- `gateway/tests/outbox/padded_keys.rs`: `the_trimmed_key_is_not_new_until_the_padded_one_is_forgotten`, `where_both_were_paid_each_keeps_its_answer`, `an_index_of_an_earlier_version_gets_the_aliases`, `a_damaged_record_stops_that`
- `gateway/tests/outbox/second_format.rs`: `it_keeps_its_envelopes_and_knows_their_seals`
- `gateway/tests/outbox/standing.rs`: `a_moved_outbox_takes_keys_after_one_check_and_stamps_them_after_a_second`, `a_backup_of_a_running_outbox_is_outdated_for_good_by_its_next_payment`, `a_seal_is_not_passed_while_a_read_of_its_record_fails`, `a_backup_that_is_put_back_in_place_pays_nothing_before_it_has_read_the_log`, `a_restart_takes_keys_at_once_and_stamps_them_after_a_check_that_writes_nothing`, `a_running_copy_pays_nothing_before_it_has_read_what_the_other_has_paid`, `nor_does_a_backup_elsewhere_while_all_that_it_lacks_is_still_under_way`, `a_backup_is_outdated_by_any_part_of_a_later_sending`, `at_a_high_rate_only_one_payment_of_a_sending_has_to_be_downloaded_again`, `a_machine_that_is_resumed_with_its_memory_is_outdated_though_it_repeats_the_serials`, `repeating_the_seal_of_a_key_that_is_forgotten_or_used_again_shows_nothing`, `nobody_else_can_make_a_seal_and_repeating_one_shows_nothing`, `an_outbox_that_never_saw_the_log_need_not_search_all_of_it`
- `lab/tests/lab/payments.rs`: `payments_count_once_through_resends_expiries_and_a_kill`

</details>

## Only gateways pay

The libraries make no envelopes, and `submit --key` keeps no state ([importing-earlier-outboxes](../decisions/gateway/importing-earlier-outboxes.md)). The promises N19 and N20 changed.
The new tests are in `cli/tests/cluster/payments.rs`, and in Python's `test_signed.py` and `test_unsigned.py`.

<details><summary>The 26 tests that went</summary>

- `python/tests/test_doubt.py`: `test_a_payer_that_may_not_look_up_a_late_copy_does_not_know_its_outcome`
- `python/tests/test_payments.py`: `test_an_envelope_is_made_and_read_as_published`, `test_nor_need_it_be_told_of_its_end`, `test_a_payment_that_is_sent_to_every_validator_counts_once`, `test_a_late_copy_proves_nothing_and_its_payer_learns_whether_an_earlier_one_counts`, `test_somebody_who_foresees_a_payment_cannot_stop_it`, `test_a_payer_that_gets_an_early_receipt_sends_again`, `test_a_payer_that_gets_only_early_receipts_learns_the_outcome_at_the_expiry`, `test_payments_that_fail_over_from_a_validator_that_has_them_count_once`
- `cli/src/submit/earlier_lines.rs`: `the_earlier_release_is_stopped_at_each_line_that_it_lacks_and_this_one_is_not`, `garbage_that_a_power_cut_has_left_under_an_earlier_release_stops_no_run`
- `cli/src/submit/sent_lines.rs`: `a_write_that_does_not_end_puts_in_doubt_its_own_hashes_and_no_others`, `so_it_does_where_a_power_cut_under_an_earlier_release_has_left_zeros`
- `cli/tests/cluster/payments.rs`: `a_thousand_payments_count_once_though_their_validator_dies_after_accepting_them`, `a_line_is_not_paid_again_under_its_own_key_nor_the_other_way_round`, `after_the_expiry_a_run_tells_what_counts_and_a_late_receipt_is_refused`, `the_expiry_of_a_key_is_synced_with_all_folders_above_it_at_every_run`, `garbage_that_a_power_cut_leaves_for_lines_that_were_not_sent_does_not_stop_the_next_run`, `lines_that_an_earlier_release_has_sent_and_not_counted_are_still_known`, `so_are_lines_that_an_earlier_release_has_added_since`, `and_those_that_it_has_added_after_an_interrupted_write`, `no_earlier_release_adds_lines_once_this_one_has_used_the_key`, `nor_does_one_that_is_running_already`
- `node/tests/node/port/cut_off.rs`: `outcomes_are_read_where_the_head_came_from`
- `node/tests/node/port/payments.rs`: `after_its_expiry_a_payment_has_counted_or_never_will`, `outcomes_are_found_for_payments_with_no_topic_in_common`

</details>

## One failover serves Rust and Python

Python lost its own HTTP, gRPC, failover and look back ([python-on-the-rust-library](../decisions/clients/python-on-the-rust-library.md)), and reads lost their timer ([hedged-reads](../decisions/reading/hedged-reads.md)). The promises N19 and N22 changed.
The same stories are told in `client/tests/sources`, `routing` and `answers`, and a few again through Python.

<details><summary>The 40 tests that went</summary>

- `python/tests/test_hostile_ports.py`: `test_a_liar_is_left_for_the_next_validator`, `test_so_is_one_whose_address_is_no_url`, `test_a_head_is_not_read_beyond_what_a_head_can_take`, `test_a_page_of_many_crowded_batches_is_taken_one_batch_at_a_time`, `test_a_page_that_is_still_arriving_gets_more_time`, `test_so_does_a_receipt`, `test_a_validator_that_trickles_loses_its_turn`, `test_a_stream_outlasts_whatever_a_liar_makes_the_library_raise`, `test_pings_whose_answers_a_liar_does_not_read_do_not_pile_up`, `test_an_answer_that_breaks_off_in_its_headers_is_no_lie`
- `python/tests/test_hung_spares.py`: `test_hung_spares_are_not_waited_for_until_they_are_back`, `test_a_liar_does_not_keep_a_reader_from_a_spare_that_is_slow_to_begin`, `test_a_short_timeout_leaves_time_for_a_second_validator`, `test_a_short_timeout_does_not_shorten_the_turn_that_a_slow_spare_has_earned`, `test_a_read_of_slots_that_exist_waits_for_a_slow_spare_if_the_first_has_none`, `test_a_spare_that_has_proved_to_be_only_slow_keeps_its_turns`, `test_after_a_turn_that_brought_nothing_the_first_validator_is_asked_again`, `test_a_page_that_needs_two_attempts_arrives_beside_a_validator_that_is_behind`, `test_a_liar_whose_empty_pages_take_a_whole_turn_is_left_for_the_next_in_the_list`
- `python/tests/test_liars.py`: `test_an_answer_that_is_cut_short_is_no_lie`
- `python/tests/test_outbox.py`: `test_it_keeps_to_the_window_but_for_one_transaction`, `test_what_is_refused_goes_first_after_the_next_window`, `test_a_new_connection_gets_all_that_is_not_proven_even_if_it_was_accepted`, `test_no_request_is_too_large_for_a_validator`, `test_a_lie_is_noticed_and_loses_nothing`, `test_the_compiled_schema_agrees_with_the_repository_s`
- `python/tests/test_payments.py`: `test_a_reader_finds_the_same_wherever_it_starts_and_however_little_it_remembers`, `test_a_flood_of_payments_does_not_fill_a_readers_memory`, `test_a_reader_that_never_outlives_a_look_back_gets_through_it`
- `python/tests/test_slow_answers.py`: `test_a_liar_gets_none_once_more_than_f_others_have_refused`, `test_the_first_gets_it_though_all_others_are_down_or_do_not_serve_this_client`, `test_so_do_those_that_were_all_busy_for_a_moment`, `test_those_that_hang_do_not_use_up_what_a_thin_link_has_earned`, `test_nor_does_one_that_is_asked_first`, `test_a_liar_does_not_hold_a_call_while_all_others_hang`, `test_nor_does_it_keep_a_call_from_one_that_is_slow_to_begin`, `test_a_spare_does_not_shorten_the_time_that_the_first_has_to_begin`, `test_a_call_ends_in_time_if_all_hang`, `test_an_answer_that_takes_minutes_arrives_beside_a_hung_spare`
- `client/src/page_timer.rs`: `bytes_that_never_make_an_answer_do_not_hold_a_pinned_client_for_ever`

</details>

## Voters keep their chunks

Nothing is released any more ([ending-releases](../decisions/storage/ending-releases.md)), which changed the exception to G10. What earlier programs have released is tested in the three files called `legacy.rs`.

<details><summary>The 15 tests that went</summary>

- `node/tests/reading/stand_ins.rs`: `only_q_true_acks_of_different_signers_pass_a_release_on`, `what_peers_have_released_stays_owed_until_q_sign_a_new_release`, `one_that_only_votes_is_rid_of_what_peers_have_released_while_f_are_down`, `so_is_one_that_needs_the_ack_of_another_that_only_votes`
- `protocol/src/retrieval/tests/checkpoints.rs`: `one_collection_at_a_time_goes_on_to_q_and_announces_nothing_twice`
- `protocol/tests/protocol/checkpoints.rs`: `f_plus_one_acks_certify_a_checkpoint_and_q_release_its_chunks`
- `sim/tests/stories/kept_archives.rs`: `nor_does_one_that_only_votes_download_the_batches_of_its_spilled_chunks`
- `sim/tests/stories/stand_ins.rs`: `so_is_every_disk_if_the_chunks_were_released_and_deleted_before_the_liar_fell_silent`, `and_if_the_liar_released_only_a_few_that_have_restarted_since`
- `sim/tests/stories/vote_only.rs`: `a_release_after_the_loss_restores_it_with_no_download`, `a_release_from_before_the_loss_does_not`
- `store/tests/store/chunks.rs`: `an_unclean_batch_is_restored_only_while_its_chunk_or_a_stand_in_is_there`, `a_release_frees_the_archive_up_to_its_slot_and_no_further`, `no_chunk_is_deleted_for_a_release_whose_acks_a_crash_could_take`
- `store/tests/store/fsck.rs`: `a_rebuild_mends_the_acks_of_a_release_from_their_second_copy_and_hides_no_loss_of_both`

</details>

## Other changes

| the change | promises | the test that went | its successor |
| --- | --- | --- | --- |
| [A witness](../decisions/recovery/the-witness.md) exposes an old disk. | N5 | `an_old_disk_that_nobody_can_expose_does_not_fork_the_log_beside_f_liars` | `a_copy_or_a_witness_keeps_an_old_disk_from_voting_though_no_peer_exposes_it` |
| Every allowance admits the largest batch. | | `a_quota_too_low_for_a_batch_that_is_not_yet_ordered_is_refused_with_one_that_will_do` | `a_batch_that_was_accepted_before_the_allowance_was_lowered_does_not_block_its_lane` |
| [A hello offers a range of versions.](../decisions/network/a-mesh-that-can-change.md) | | `a_hello_of_another_version_or_for_no_channel_is_refused` | `a_hello_without_a_common_version_says_which_end_to_upgrade`, `a_malformed_hello_is_refused` |
| A leader gets a whole timeout after a forwarded certificate. | | `one_late_certificate_is_forwarded_and_the_leader_gets_as_long_again` | `one_late_certificate_is_forwarded_and_the_leader_then_gets_a_whole_timeout` |
| [A validator can lose its seat.](../decisions/members/what-a-leaver-owes.md) | G8, G9 | | |
| [Mirrors attest to topics.](../decisions/reading/attested-pages.md) | G14 | | |
| [Busy lanes share spare batches.](../decisions/agreement/spare-batches.md) | N15 | | |
| The export survives a restored database. | N32 | | |

## Renamed

Some of these were also adapted to the changes above. The pairs were matched by their text.

<details><summary>The old and the new names</summary>

- `test_a_gateway_s_page_may_be_as_long_as_that_of_a_batch_of_the_most_transactions` → `test_a_page_may_be_as_long_as_that_of_a_batch_of_the_most_transactions`
- `test_and_a_gateway_s_page_that_takes_longer_than_the_timeout` → `test_a_page_that_is_still_arriving_outlasts_it`
- `dev_makes_an_outbox_in_a_folder_that_has_never_run_and_never_a_second` → `the_gateway_of_dev_knows_its_keys_after_its_folder_is_lost`
- `dev_finishes_an_outbox_that_a_killed_first_dev_has_only_begun` → `dev_starts_a_gateway_on_a_folder_that_a_killed_first_dev_has_only_begun`
- `with_any_validators_killed_and_short_lives_a_payment_is_expired_only_if_it_does_not_count` → `with_any_validators_killed_a_payment_is_cancelled_only_if_it_does_not_count`
- `so_is_a_stream_of_very_many_tiny_requests` → `a_stream_of_very_many_tiny_requests_is_held_back`
- `nor_do_followers_that_have_got_to_it` → `followers_that_take_parts_do_not_each_keep_a_crowded_batch`
- `nor_do_those_that_know_nothing_of_parts` → `followers_of_whole_batches_do_not_each_keep_a_crowded_batch`
- `nor_while_they_wait_for_the_slots_after_it` → `a_crowded_batch_is_answered_without_waiting_for_the_slots_after_it`
- `a_folder_in_use_a_folder_of_another_cluster_and_an_open_address_are_refused` → `a_folder_in_use_or_of_another_account_a_wrong_key_and_an_open_address_are_refused`
- `a_bucket_that_cannot_be_used_is_reported_at_start_and_stops_nothing` → `a_bucket_that_cannot_be_used_is_reported_at_start_and_stops_nothing_unless_it_is_waited_for`
- `a_data_folder_is_copied_to_a_new_disk_and_that_is_all` → `a_data_folder_is_copied_to_a_new_disk_and_goes_on_without_a_recovery`
- `an_installed_gateway_has_an_outbox_and_pays` → `an_installed_gateway_pays`
- `a_payee_must_count_the_first_copy_and_nothing_else` → `a_payee_must_get_the_payments_that_count_and_nothing_else`
- `nor_a_downlink_without_downloads_by_floods_that_come_and_go` → `floods_that_come_and_go_do_not_make_an_idle_downlink_look_slow`
- `nor_do_liars_that_flood_f_others_hide_one` → `liars_that_flood_f_others_do_not_hide_a_queue`
- `so_is_a_payee_whose_reader_is_never_kept` → `a_payee_whose_reader_is_never_kept_is_paid_too`
- `a_valid_batch_that_has_no_page_proof_has_a_compact_receipt` → `a_valid_batch_that_has_no_page_proof_has_a_compact_receipt_once_there_is_a_checkpoint`
- `nor_do_early_copies_at_every_validator` → `every_validator_refuses_a_copy_that_comes_too_early`
- `nor_does_one_that_waits_for_the_receipt_of_a_position` → `a_client_that_waits_for_its_rate_for_a_receipt_does_not_time_out`
- `nor_does_a_limit_that_leaves_out_a_large_batch` → `a_rate_bounds_the_disk_reads_of_a_limit_that_leaves_out_a_large_batch`
- `nor_do_those_of_many_clients_together` → `many_clients_recalling_lost_slots_do_not_block_other_reads`
- `chunks_are_released_by_q_signers_and_no_fewer` → `a_checkpoint_is_certified_by_f_plus_one_signers_and_no_fewer`
- `a_long_stand_in_is_fetched_to_its_end_though_all_others_give_verdicts` → `a_long_full_share_is_fetched_to_its_end_though_all_others_give_verdicts`
- `voters_keep_the_chunks_of_an_invalid_batch_until_they_are_released` → `voters_keep_the_chunks_of_an_invalid_batch_that_they_have_judged`
- `nor_do_their_searches_for_evidence` → `searches_for_evidence_leave_no_packs_that_span_the_log`
- `a_stand_in_is_fetched_to_its_end_though_each_round_ends_before_its_answer` → `a_full_share_is_fetched_to_its_end_though_each_round_ends_before_its_answer`
- `so_is_one_whose_evidence_they_search_for_unless_a_stand_in_needs_it` → `a_slot_that_is_recalled_for_evidence_or_a_share_is_left_to_the_repair_too`
- `only_one_that_only_votes_recalls_beyond_its_log_and_a_download_then_takes_the_slot_anew` → `a_slot_beyond_the_log_can_be_recalled_and_a_download_then_takes_it_anew`
- `of_sixteen_collections_the_longest_makes_way_for_a_shorter_unless_it_releases_chunks` → `of_sixteen_collections_the_longest_makes_way_for_a_shorter`
- `the_largest_batch_is_half_the_allowance` → `a_batch_beyond_the_largest_gets_no_vote`
- `with_neither_a_stand_in_nor_a_release_it_is_not_restored_until_enough_download` → `without_its_acks_it_is_shown_once_q_have_retrieved_its_slots`
- `every_disk_can_be_replaced_in_turn_though_nobody_is_ever_released` → `every_disk_can_be_replaced_in_turn_after_unclean_batches`
- `stand_ins_serve_a_validator_that_does_not_yet_know_the_batch_to_be_unclean` → `full_shares_serve_a_validator_that_does_not_yet_know_the_batch_to_be_unclean`
- `a_stand_in_that_is_lost_is_made_again` → `a_full_share_that_is_lost_is_made_again`
- `stand_ins_are_kept_once_for_each_unclean_batch_before_the_loss_and_only_until_a_release` → `full_shares_are_kept_once_for_each_unclean_batch_before_the_loss`
- `up_to_f_of_them_download_nothing_and_are_released_from_their_chunks` → `one_that_only_votes_downloads_nothing_and_keeps_its_chunks_though_all_others_have_the_log`
- `the_chunk_of_an_unclean_batch_is_kept_and_not_restored_until_it_is_released` → `the_chunk_of_an_unclean_batch_is_kept_though_the_whole_log_has_its_verdict`
- `an_unordered_chunk_outlasts_any_release_and_is_found_once_it_has_a_slot` → `an_unordered_chunk_outlasts_all_evictions_and_is_found_once_it_has_a_slot`
- `nor_does_it_beside_a_lost_journal` → `junk_behind_the_index_is_not_waited_for_beside_a_lost_journal`
- `so_is_an_index_that_has_only_rows_of_the_last_segment` → `fsck_reports_a_damaged_index_that_has_only_rows_of_the_last_segment`
- `stand_ins_count_only_once_they_have_been_read_though_their_first_pack_was_deleted` → `restored_shares_count_only_once_they_have_been_read_though_their_first_pack_was_deleted`
- `nor_does_a_bad_pack_of_stand_ins` → `a_bad_pack_of_restored_shares_does_not_hide_the_loss_of_its_second_copy`
- `stand_ins_are_not_put_under_a_name_that_cannot_be_read` → `restored_shares_are_not_put_under_a_name_that_cannot_be_read`
- `a_spilled_chunk_of_an_earlier_log_neither_makes_up_for_a_lost_one_nor_hides_its_stand_in` → `a_spilled_chunk_of_an_earlier_log_neither_makes_up_for_a_lost_one_nor_hides_its_full_share`
- `a_stand_in_counts_only_with_k_true_chunks` → `a_full_share_counts_only_with_k_true_chunks`

</details>
