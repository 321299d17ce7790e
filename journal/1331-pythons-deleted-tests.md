# The Python tests that went with its own client

These 93 tested code that [is gone](1330-python-on-the-core.md), or were renamed. A bare file name on the right, such as `liars`, is in `crates/client/tests`. One that starts with `test_` is Python's.
The Rust tests were matched by their subjects, and not run against the old faults. A remark in brackets says where the cover is weaker. Older entries still name these tests.

| Deleted | Covered by |
|---|---|
| balances: balances_are_whole_if_their_tallies_cancel_out_or_add_up_as_before | verify/src/holdings: a_round_is_whole_if_its_tallies_cancel_out_or_stand_still |
| batches: a_cancel_waits_for_no_stuck_request_of_its_batch | test_liars: test_a_cancel_waits_for_no_stuck_request_of_its_batch |
| batches: orders_do_not_overtake_the_cancels_that_queue_before_them | test_liars: test_orders_do_not_overtake_the_cancels_that_free_their_funds |
| batches: orders_that_are_cut_off_keep_no_cancel_from_being_sent | cancels: a_group_that_is_out_of_reach_keeps_no_cancel_of_its_batch_from_another |
| brokers: a_call_that_is_given_up_leaves_its_silent_broker_last | failover: a_lone_client_keeps_a_spare_and_stays_with_it |
| brokers: a_cancel_runs_though_the_members_cannot_be_confirmed | test_relisted: test_with_no_lease_an_order_is_still_taken_back |
| brokers: a_huge_record_does_not_hold_up_other_tasks | liars: a_frame_of_forgeries_costs_few_checks_and_its_sender_is_not_dialled_at_once (nothing is verified on Python's loop now) |
| brokers: a_liar_in_each_group_cannot_have_history_called_pruned | test_liars: test_history_is_called_pruned_only_on_an_honest_brokers_word |
| brokers: a_silent_broker_holds_up_the_end_of_history_once_until_it_answers | test_liars: test_history_is_called_pruned_only_on_an_honest_brokers_word |
| brokers: an_odd_header_or_a_redirect_is_the_brokers_fault | test_liars: test_a_redirect_or_nonsense_is_the_brokers_fault |
| brokers: brokers_that_are_down_deny_nothing | test_liars: test_history_is_called_pruned_only_on_an_honest_brokers_word |
| brokers: each_silent_broker_costs_the_same_time | test_liars: test_the_one_broker_that_answers_is_found |
| brokers: history_has_ended_only_if_most_brokers_say_so | test_liars: test_history_is_called_pruned_only_on_an_honest_brokers_word |
| brokers: liars_do_not_outvote_a_broker_that_fails_at_first | test_liars: test_liars_do_not_outvote_a_broker_that_fails_at_first |
| brokers: liars_do_not_outvote_a_slow_broker | test_liars: test_liars_do_not_outvote_a_slow_broker |
| brokers: one_broker_that_is_away_does_not_hold_up_the_end_of_history | test_liars: test_history_is_called_pruned_only_on_an_honest_brokers_word |
| brokers: one_wrong_group_of_two_does_not_date_a_pass | outcomes: admit_by_follows_the_group_and_not_the_wall_clock_or_the_broker (a pass is dated by its own group) |
| brokers: slow_answers_about_the_members_count | failover: the_assets_are_learnt_though_each_inquiry_takes_over_three_seconds |
| brokers: the_rest_of_a_batch_ends_once_its_group_is_out_of_reach | outcomes: an_order_for_which_no_height_comes_still_has_an_outcome |
| brokers: two_brokers_that_call_a_group_unreachable_keep_no_cancel_from_the_others | outcomes: a_cancel_that_meets_an_overload_is_sent_until_it_runs |
| brokers: two_liars_do_not_make_an_account_private | test_liars: test_liars_do_not_outvote_a_slow_broker |
| causes: a_broker_outweighs_one_that_cannot_reach_the_group_for_as_long_as_it_can | crowds: two_brokers_that_are_cut_off_together_cannot_have_an_order_refused |
| causes: one_brokers_old_timeout_does_not_hold_back_the_cause | test_groups: test_brokers_in_a_split_group_tell_the_cause_in_time |
| causes: two_brokers_do_not_make_a_disk_full_while_others_are_being_asked | secrecy: a_sealed_cancel_goes_plain_only_if_an_honest_broker_says_that_a_disk_is_full |
| clocks: an_action_runs_once_after | outcomes: the_time_is_learnt_again_after_a_suspend_or_a_long_silence; client: a_jump_of_the_groups_clock_costs_no_order |
| deferred: an_unread_certificate_is_a_plain_value | test_processes: test_a_network_goes_to_a_worker_and_an_order_comes_back (a certificate is text now) |
| facts: another_action_under_a_used_number_is_not_given_its_answer | verify/tests/belonging: an_action_under_the_number_of_another_is_not_given_that_ones_answer |
| facts: genuine_records_give_the_same_facts_or_none | verify/tests/belonging: randomly_spliced_dropped_repeated_and_swapped_records_are_rejected_or_state_the_same_facts |
| facts: no_false_answer_fits | verify/tests/belonging: an_answer_fits_no_action_that_forbids_it, an_answer_must_agree_with_its_fills, totals_stand_for_fills_only_within_the_signed_limit_and_fee |
| facts: only_its_own_group_answers_an_action | verify/tests/belonging: a_group_cannot_speak_of_another_groups_orders |
| faults: a_huge_answer_is_not_parsed | test_liars: test_a_redirect_or_nonsense_is_the_brokers_fault |
| faults: a_key_keeps_its_sealer_unless_it_hides | secrecy: a_key_has_the_same_sealer_in_every_run_but_never_on_a_seal_that_hides_it |
| faults: a_padded_answer_loses_its_race | liars: a_frame_of_forgeries_costs_few_checks_and_its_sender_is_not_dialled_at_once |
| finding: a_sweeps_leg_is_found_though_its_home_is_minutes_ahead | test_finding: test_a_sweeps_leg_is_found_though_its_home_is_ahead (by 0.9 s only) |
| formats: asking_for_a_groups_format_shows_no_hidden_key | test_founded: test_a_hidden_key_is_in_no_call_before_its_order_has_a_place |
| founded: a_broker_answers_large_batches_of_retries_without_a_second_call | repeats: a_large_repeat_needs_few_fetches; test_founded: test_a_large_batch_of_retries_gets_its_first_answers |
| founded: a_slow_broker_dates_the_first_pass_of_a_client_that_has_a_lease | failover: an_order_that_waits_for_the_members_to_be_confirmed_takes_one_more_round_trip (a session's pass has no date from a survey) |
| founded: a_stream_outlasts_its_pass_with_no_gap | client: an_account_watch_resumes_without_a_gap (a session's stream has no pass to outlast) |
| last_resorts: a_retry_with_no_outcome_finds_the_first_try_once_its_group_has_forgotten_it | test_last_resorts: test_a_retry_with_no_outcome_finds_the_first_try (it does not wait to be forgotten) |
| last_resorts: an_arming_in_a_batch_follows_another_programs | test_last_resorts: test_an_arming_beside_an_order_follows_another_programs; repeats: an_arming_in_a_batch_is_signed_again_and_a_disarming_is_not |
| lists: a_proof_about_an_open_order_names_the_fills_in_doubt | whole: trades_history_and_statements_name_the_fills_in_doubt (not for a proof) |
| lists: a_watch_tells_once_of_a_leg_that_settles_before_the_others | test_ccxt_orders: test_a_sweep_is_an_order_in_each_of_its_markets (it now counts each leg's ends) |
| lists: an_order_stays_open_when_the_bond_of_its_client_id_comes_back | test_crowded: test_a_late_repeat_neither_runs_nor_is_called_failed (it now keeps a bonded order open) |
| lists: lists_and_watched_books_name_the_fills_in_doubt | whole: trades_history_and_statements_name_the_fills_in_doubt, a_watched_book_names_the_fills_in_doubt_until_they_are_decided; test_groups: test_a_read_names_the_fills_that_it_leaves_out |
| lost_retries: known_issue_nor_does_it_if_that_order_never_arrived | test_lost_retries: test_nor_does_it_if_that_order_never_arrived, which now passes |
| members: a_countersigned_certificate_outlives_its_signers | verify/src/grounds: a_chain_of_vouchers_carries_a_header_to_the_present_members (not with a countersigned header, which no release has made since format 5) |
| members: another_groups_extract_that_nobody_vouches_for_is_only_missing | client/src/engine/vouching: history_that_nobody_can_vouch_for_is_neither_taken_nor_denied |
| members: nor_can_they_rewrite_history | client/src/engine/vouching: history_by_retired_keys_counts_only_if_the_present_members_have_it |
| members: nor_one_that_has_seen_a_later_epoch_and_has_only_their_broker | lease: a_stored_roster_counts_alone_only_while_its_lease_runs |
| members: nor_one_that_reaches_no_other_group_unless_it_has_a_lease | lease: a_stored_roster_counts_alone_only_while_its_lease_runs; test_members: test_a_client_that_reaches_no_other_group_believes_only_while_it_has_a_lease |
| members: retired_keys_deceive_no_new_client | lease: one_group_that_has_pinned_a_handover_outweighs_all_the_others |
| merging: a_host_that_has_failed_is_tried_last | test_liars: test_the_one_broker_that_answers_is_found (hosts are no longer told apart) |
| merging: a_late_call_passes_a_frozen_firm_within_one_patience | failover: one_bad_broker_in_four_leaves_the_p99_alone |
| merging: a_stop_that_is_signed_late_ends_only_the_orders_before_it | repeats: a_stop_that_is_signed_late_cites_the_orders_before_it_and_none_after |
| merging: a_stream_leaves_a_frozen_broker_before_its_next_read_of_the_head | test_merging: test_a_stream_leaves_a_frozen_broker |
| merging: an_answer_does_not_wait_for_a_stuck_call_in_its_request | repeats: an_action_that_may_have_its_answer_in_pruned_history_is_told_so_and_holds_up_no_other |
| old_history: a_header_that_a_vouched_one_names_needs_no_voucher | client/src/engine/vouching: history_by_retired_keys_counts_only_if_the_present_members_have_it |
| once: a_transfer_from_before_an_upgrade_is_paid_once | repeats: a_transfer_from_before_an_upgrade_is_not_paid_again_even_if_history_is_pruned |
| once: refused_orders_go_again_at_one_pace_and_hold_up_no_cancel | outcomes: overload_is_reported_promptly_and_the_order_is_followed_without_more_copies, orders_that_sleep_until_their_admit_by_time_keep_no_cancel_from_being_sent_again |
| outvoted: two_liars_do_not_outvote_a_slow_honest_broker | test_liars: test_liars_do_not_outvote_a_slow_broker |
| paging: a_candle_has_the_trades_of_its_time | test_ccxt_orders: test_an_order_and_a_trade_each_have_one_time |
| paging: a_poll_from_the_last_time_skips_no_trade | client: pages_by_time_skip_no_trade_that_settles_out_of_turn |
| paging: any_cursor_of_a_page_by_time_leads_to_each_later_trade_once | calls/src/tape: a_page_by_time_ends_with_its_millisecond_and_each_cursor_leads_to_just_the_later_trades |
| passes: a_refused_pass_is_followed_by_one_that_new_answers_date | outcomes: the_time_is_learnt_again_after_a_suspend_or_a_long_silence (passes are dated by that clock) |
| processes: a_process_that_is_forked_during_a_save_does_not_keep_the_lock | test_processes: test_a_program_that_keeps_the_roster_locked_holds_up_no_cancel |
| proofs: a_proof_from_when_the_order_was_open_is_not_taken_for_the_present | liars: an_old_reading_does_not_end_a_proof |
| pruned: a_forgotten_action_is_found_though_what_came_before_it_is_pruned | repeats: an_action_is_forgotten_if_a_kept_commit_shows_that_the_pruned_part_is_older; outcomes: an_answer_that_was_lost_is_found_by_its_fate_or_in_the_history |
| pruned: a_forgotten_cancel_all_is_not_said_to_have_done_nothing | none: it tested the words of a message that is now the core's |
| pruned: a_public_trade_whose_time_is_away_is_not_skipped | client: history_whose_keeper_is_away_ends_a_list_but_is_never_skipped_by_a_follower |
| pruned: paged_trades_whose_other_group_has_pruned_them_are_not_kept | test_pruned: test_paged_trades_whose_other_group_has_pruned_them_are_still_given |
| refused_retry: a_first_try_that_runs_after_its_retry_came_too_late_is_the_answer | repeats: a_retry_is_not_called_refused_while_its_first_try_may_run |
| refused_retry: a_refused_retry_is_unknown_for_as_long_as_its_first_try_is | repeats: a_retry_is_not_called_refused_while_its_first_try_may_run |
| refused_retry: no_first_try_runs_after_its_retry_was_refused_whatever_the_clocks | repeats: a_retry_is_not_called_refused_while_its_first_try_may_run; test_refused_retry: test_an_order_whose_retry_was_refused_never_trades |
| room: neither_load_nor_one_brokers_word_makes_a_sealed_cancel_go_plain | crowds: no_word_of_overload_makes_a_sealed_cancel_go_plain; secrecy: a_sealed_cancel_goes_plain_only_if_an_honest_broker_says_that_a_disk_is_full |
| room: one_brokers_refusal_only_moves_the_client_to_another | crowds: nor_can_any_number_that_give_no_room_while_another_has_some |
| sealers: a_late_refusal_of_old_locks_does_not_end_an_order | secrecy: a_keys_own_sealer_is_used_only_if_it_has_the_groups_locks (each copy is sealed with the locks of its time) |
| silent_broker: a_broker_that_cannot_reach_a_group_is_not_called_a_forger | none needed: a session has no such answer, and only a failed check blames a broker |
| silent_broker: it_holds_up_word_that_an_account_is_private_only_once | test_liars: test_a_silent_broker_does_not_hold_up_word_that_an_account_is_private |
| streams: a_broker_that_repeats_itself_and_never_closes_is_left | client: a_stale_broker_holds_a_watch_back_by_two_and_a_half_seconds_at_most |
| streams: many_brokers_are_soon_found_to_lack_something | test_liars: test_history_is_called_pruned_only_on_an_honest_brokers_word |
| vectors: a_decision_brings_the_votes_that_it_encloses | verify/src/evidence: an_abridged_vote_is_made_whole_from_the_known_handovers_or_else_fetched |
| vectors: a_header_bounds_what_is_decoded_after_it | liars: a_frame_of_forgeries_costs_few_checks_and_its_sender_is_not_dialled_at_once |
| vectors: a_panel_certificate_needs_its_pledges_and_decision | verify/tests/belonging: no_record_of_a_proof_can_be_left_out, random_lies_are_rejected_or_keep_every_promise |
| vectors: a_seal | vectors: the_published_vectors_are_what_the_code_does |
| vectors: a_signature_that_only_zip_215_accepts | types/src/crypto: small_order_parts_in_a_real_key_or_a_nonce_are_accepted, small_order_keys_are_refused_though_zip215_takes_them |
| vectors: a_value_has_one_encoding | vectors: the_published_vectors_are_what_the_code_does (Python decodes nothing now) |
| vectors: certificates | vectors: the_published_vectors_are_what_the_code_does |
| vectors: every_damaged_or_cut_extract_is_refused | types/src/crypto: a_flipped_bit_is_refused; verify/tests/belonging: random_lies_are_rejected_or_keep_every_promise |
| vectors: every_reason_has_its_word | none needed: reasons reach Python as the core's words |
| vectors: extracts | vectors: the_published_vectors_are_what_the_code_does |
| vectors: merkle_proofs | vectors: the_published_vectors_are_what_the_code_does |
| vectors: records | vectors: the_published_vectors_are_what_the_code_does |
| vectors: requests | vectors: the_published_vectors_are_what_the_code_does |
