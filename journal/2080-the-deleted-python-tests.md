# The deleted Python tests, read again

[1331](1331-pythons-deleted-tests.md) matched 93 deleted tests with others by their subjects, and [1470](1470-a-second-reading-of-the-last-changes.md) left about 75 of those unread. Here each old test was read beside the test that is said to cover it, and what that lacked was ported through the public interface.

**57 are covered, 9 are gone, 20 were ported, and 7 were not reached.**

Comparing 0.6.0 with today finds 87 of the 93. The other six, marked †, were written after 0.6.0 or came back under their old names. It also finds five that 1331 lacks, marked ‡ and not counted.

A bare name such as `liars` is in `crates/client/tests`, and one that starts with `test_` is Python's. Names are cut short. The covering tests were read, not run against the old faults, and the ports were not run against planted ones.

## What the ports found

- **[Two liars pass a maker's share off as the taker's fill](bugs/liars-pass-a-share-off-as-the-fill.md),** if the honest broker is slow. The old test had one liar and prompt honest brokers, and its plain port passed. But a trace showed that the share had never been asked for.
- **[A certificate that cannot be had ends a list of history](bugs/certificate-waits-for-its-other-group.md).** 0.6.0 listed the trade without it.

## Ported

| Deleted | Now |
|---|---|
| brokers: two_brokers_that_call_a_group_unreachable | test_liars, same name. The Rust test has an overload. |
| brokers: the_rest_of_a_batch_ends | test_liars: a_long_batch_ends. Nothing that was sent is called unsent. |
| clocks: an_action_runs_once_after | test_clocks: an_action_runs_once. Only a leap ahead of 25 minutes; `outcomes: admit_by_follows_the_group` has the wrong date. |
| founded: a_slow_broker_dates_the_first_pass | test_founded: a_client_that_has_a_lease_reads |
| last_resorts: a_retry_with_no_outcome…forgotten_it | test_clocks: a_retry_with_no_outcome |
| lists: lists_and_watched_books; a_proof_about_an_open_order | test_doubts: lists_books_and_proofs_name_it, with a real fill in doubt |
| members: retired_keys_deceive_no_new_client; nor_can_they_rewrite_history | test_members, same names |
| members: nor_one_that_reaches_no_other_group; nor_one_that_has_seen_a_later_epoch | test_members: nor_one_that_has_only_their_broker; nor_one_that_has_seen |
| members: another_groups_extract | test_members, same name, and **known_issue_nor_if_certificates** |
| merging: an_answer_does_not_wait_for_a_stuck_call | test_liars, same name. The Rust test has two requests. |
| outvoted: two_liars_do_not_outvote | test_liars: two_liars…about_a_balance. The others there fetch history. |
| passes: a_refused_pass | test_clocks: an_action_runs_once, reading a private account |
| pruned: a_forgotten_action_is_found; a_forgotten_cancel_all | test_clocks: a_forgotten_payment; a_forgotten_cancel_all |
| refused_retry: a_first_try_that_runs_after | test_clocks: a_first_try_that_ran_is_the_answer |
| streams: a_broker_that_repeats_itself | test_liars, same name |
| vectors: every_damaged_or_cut_extract | test_proofs: a_certificate_with_any_byte_damaged |

Beside these, `test_founded` again has a liar that offers a share in place of a fill, which 1470 lists as lost.

## Covered

| Deleted | By |
|---|---|
| balances: balances_are_whole | verify/src/holdings: a_round_is_whole |
| batches: a_cancel_waits_for_no_stuck_request †; orders_do_not_overtake | test_liars, same names |
| batches: orders_that_are_cut_off | cancels: a_group_that_is_out_of_reach |
| brokers: history_has_ended_only_if; one_broker_that_is_away; a_liar_in_each_group; brokers_that_are_down | test_liars: history_is_called_pruned_only. Two deniers beside one that is down now give "away". |
| brokers: a_silent_broker_holds_up_the_end | test_liars: a_broker_that_does_not_answer_is_waited_out_only_once, which has "private" for "pruned" |
| brokers: two_liars_do_not_make_an_account_private; liars…slow_broker †; liars…fails_at_first † | test_liars: liars_do_not_outvote, both |
| brokers: each_silent_broker_costs | test_liars: the_one_broker_that_answers |
| brokers: a_call_that_is_given_up | failover: a_lone_client_keeps_a_spare |
| brokers: an_odd_header_or_a_redirect | test_liars: a_redirect_or_nonsense |
| brokers: slow_answers_about_the_members | failover: the_assets_are_learnt |
| brokers: a_cancel_runs_though | test_relisted: with_no_lease_an_order |
| causes: one_brokers_old_timeout | test_groups: brokers_in_a_split_group |
| causes: a_broker_outweighs | crowds: two_brokers_that_are_cut_off_together |
| causes: two_brokers_do_not_make_a_disk_full | secrecy: a_sealed_cancel_goes_plain_only_if |
| deferred: an_unread_certificate | test_processes: a_network_goes_to_a_worker |
| facts: genuine_records; only_its_own_group; no_false_answer; another_action | verify/tests/belonging: randomly_spliced; a_group_cannot_speak; an_answer_fits_no_action; an_action_under_the_number |
| faults: a_huge_answer | test_liars: a_redirect_or_nonsense |
| faults: a_padded_answer | liars: a_frame_of_forgeries, which pads with forgeries and not with copies |
| faults: a_key_keeps_its_sealer † | secrecy: a_key_has_the_same_sealer |
| formats: asking_for_a_groups_format † | test_founded: a_hidden_key_is_in_no_call, and the two after it |
| founded: a_broker_answers_large_batches | repeats: a_large_repeat; test_founded: a_large_batch |
| last_resorts: an_arming_in_a_batch | test_last_resorts: an_arming_beside; repeats: an_arming_in_a_batch |
| lists: a_watch_tells_once_of_a_leg | test_streams: a_watch_tells_each_leg |
| lists: an_order_stays_open | test_crowded: a_late_repeat |
| lost_retries: known_issue_nor_does_it † | test_lost_retries: nor_does_it_if_that_order_never_arrived |
| merging: a_stream_leaves | test_merging, same name |
| merging: a_stop_that_is_signed_late | repeats, same name |
| once: a_transfer_from_before_an_upgrade | repeats, same name. It lacks the repeat with another amount. |
| once: refused_orders_go_again | outcomes: overload_is_reported_promptly; orders_that_sleep |
| paging: a_poll; any_cursor; a_candle | client: pages_by_time; calls/src/tape: a_page_by_time; test_ccxt_orders: an_order_and_a_trade |
| proofs: a_proof_from_when | liars: an_old_reading |
| refused_retry: a_refused_retry_is_unknown | repeats: a_retry_is_not_called_refused |
| room: one_brokers_refusal; neither_load | crowds: nor_can_any_number; no_word_of_overload |
| silent_broker: it_holds_up_word | test_liars: a_broker_that_does_not_answer. The test that 1331 names is gone. |
| streams: many_brokers | test_liars: history_is_called_pruned_only, with 12 deniers |
| vectors: requests; records; merkle_proofs; extracts; certificates; a_seal; a_value_has_one_encoding | vectors: the_published_vectors, which has a padded number. No second implementation reads them now. |
| vectors: a_panel_certificate | The same: one acceptance too few is invalid |
| vectors: a_decision_brings | verify/src/evidence: an_abridged_vote |
| vectors: a_signature_that_only_zip_215 | types/src/crypto: small_order, both |
| ccxt_edit_retry: an_edit_by_name_is_told ‡; an_edit_that_ran ‡ | There: a_name_follows_its_edits; an_edit_that_ran |
| old_retries: known_issue_a_bare_cancel ‡ | test_earlier_tries: a_batch_cancels_by_the_id |

## Gone

| Deleted | Why |
|---|---|
| brokers: a_huge_record | Nothing is verified on Python's loop. |
| brokers: one_wrong_group_of_two | A pass is dated by the group that it is for. |
| founded: a_stream_outlasts_its_pass | Python renews no stream's pass. The core signs one for each read and fetch. |
| merging: a_host_that_has_failed | Hosts are not told apart. |
| pruned: paged_trades…are_not_kept | They are now given, as test_pruned shows. |
| sealers: a_late_refusal_of_old_locks | No reason of a refusal speaks of locks. |
| silent_broker: a_broker_that_cannot_reach | A session has no such list of markets. |
| vectors: a_header_bounds; every_reason_has_its_word | Python decodes nothing. The core bounds a whole frame. |
| once: an_order_names_the_own_offers ‡; own_offers: only_own_offers ‡ | An order now ends at its owner's offer, and cancels none. |

## Not reached

| Deleted | What is missing |
|---|---|
| finding: a_sweeps_leg…minutes_ahead | Today's home is 0.9 s ahead. Members smooth a step (G5), so three minutes would take over three to make. |
| refused_retry: no_first_try_runs…whatever_the_clocks | test_refused_retry has the case with a right clock. The client's view of the time cannot be set from outside. |
| members: a_countersigned_certificate | A vector verifies one, but none is confirmed or forged after a handover. |
| merging: a_late_call_passes_a_frozen_firm | Four frozen brokers are passed, but no test bounds how soon. |
| old_history: a_header_that_a_vouched_one_names | Forged history is refused, but no test counts the vouchers of adjacent commits. |
| processes: a_process_that_is_forked_during_a_save | The save is in Rust, and a test cannot fork inside it. |
| pruned: a_public_trade_whose_time_is_away | It needs trades from before format 5. The Rust test has an account's trades. |

## Wrong guesses

Steps of 20 s to 3 minutes in one group's clocks were meant to be quick. Members ignore any step for 30 s, and then make up a short one at double speed. So the cases share one leap, in one test of about a minute.

The forgeries need BLAKE3, which the tests now install. One case with a lease is deceived on purpose, which shows that the forgery is good.
