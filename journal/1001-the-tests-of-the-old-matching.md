# What became of the old matching's tests

This is for a second reader. `git diff e5c7a720 bfdf9225 -- crates/market/tests` has each change to the ledger's tests, and `b0de16b2` those to the peer's and the simulator's.

## Deleted files

| File | Successor, or reason |
|---|---|
| `instant/`, `instant_with_no_delay.rs` | `one_book/instant`, whose judge allows fewer exceptions |
| `passing.rs` | The audit's replay of each book, in `overtaking::no_order_passes_another_in_a_busy_market_between_sites` |
| `words.rs` | No claim is announced, since every market is fenced: `fences`, `one_book/keeping` |
| `border.rs` | M9 is gone. Two tests moved to `crosses` and `priority`. |
| The simulator's `check/losers.rs` | C9 is gone. The audit checks each refusal of a book. |
| The commit engine's tests of best prices and giving way | It has neither. Its test of handovers sends pings instead. |

## Ported with another expectation

| Test | Now |
|---|---|
| Those of switches and stops | They take one exchange with the other group, and the delay. |
| `commits` | With no delay a cancel or requote takes 3 commits and 15 ms, where it took 2 and 6. A taker takes 5 messages, not 4. |
| Those of keys | An edit that has been entered is placed, though its key is revoked meanwhile. |
| Those of own offers | One may stay if the word that it was passed is lost, so the panel's test is weaker for a cut in the first 13 ms. An aborted ioc may complete, listing one. |
| Those of cuts | An order that is cut off is `group_unreachable`. |
| `contests`' rivals beside waiters | It was an expected failure over 100 seeds, and passes over 12. |
| `edits::an_edit_does_not_spend_*` | The first edit gets the funds, where the second did. |
| `endings::a_stop_ends_a_replacement_that_waits` | The replacement is placed first, and the stop closes it. |
| `turns`' first order to cross | It is expected to fail with one better ask, where that took 64. |
| The peer's `stale`, `stalls`, `shares` | The first waits 300 ms for a hedged broker. The others rest a bid, or expect the late fill to go to it. |
| The drill of groups over a second apart | It counts takers from 4 s, and runs 2 s longer. |
| The simulator's costs and overloads | [Their own table](bugs/one-book-writes-more.md) |

## Every name that went, by file

A name in the last column is new in that file, and is mostly the port of one beside it. Where there is none, the rule is gone or `one_book/` has its test.

| File | Why | Gone | New |
|---|---|---|---|
| `allowance` |  | `long_iocs_fill_in_order_in_few_fills_and_end_with_a_cancel_all` | `long_iocs_fill_in_order_in_few_fills_and_hold_up_no_cancel_all` |
| `answers` | An ioc has no pause between two fills. | `an_aborted_ioc_that_had_already_traded_says_that_it_was_aborted` `an_aborted_ioc_that_had_cancelled_own_offers_says_that_it_was_aborted` `an_aborted_ioc_that_replaced_an_order_says_that_it_was_aborted` `an_ioc_that_is_ended_between_two_fills_says_by_what` `an_ioc_whose_fill_is_aborted_says_so_and_leaves_its_owners_offer` | `an_ioc_that_had_already_traded_says_that_it_was_cut_off` `an_ioc_that_replaced_an_order_and_was_cut_off_says_so` `an_ioc_whose_fill_is_aborted_says_so_and_ends_no_own_offer_that_it_does_not_list` `so_does_one_that_had_cancelled_own_offers` |
| `audited` | Likewise, in `old_history`. | `a_history_in_which_rules_6_stopped_markets_again_after_a_firing_passes` |  |
| `border` | M9 is gone: no order asks the other half. | `a_gtc_that_meets_an_unheard_offer_has_it_before_a_later_order` `a_post_only_order_that_asks_is_never_in_doubt` `a_post_only_order_that_meets_an_unheard_offer_never_rests` `a_read_or_reduction_of_an_order_that_asks_waits_until_it_rests` `known_issue_a_gtc_that_crosses_nothing_is_in_doubt_while_its_group_is_cut_off` `of_two_equal_gtcs_that_miss_each_other_only_one_claims_again` `of_two_gtcs_that_miss_each_other_the_larger_rests_and_the_other_takes_it` `only_the_first_quote_at_a_better_price_asks_the_other_half` |  |
| `claims` | C9 is gone, and no claim queues. | `a_cancel_refuses_only_later_claims_and_a_long_wait_ends` `a_home_that_has_given_up_the_winner_refuses_no_racer_behind_it` `losers_wait_no_longer_than_a_lone_taker_and_late_ones_cost_no_message` | `a_cancel_refuses_only_later_takes_and_a_wait_for_a_sweep_ends` `losers_wait_no_longer_than_a_lone_taker` |
| `clocks` |  | `known_issue_a_grant_that_is_held_until_its_invented_height_is_old_outlives_a_revocation` `known_issue_an_arming_that_invents_a_height_undoes_a_later_setting` | `a_new_grant_revives_no_transfer_that_invented_a_height` `an_arming_that_invents_a_height_undoes_no_later_setting` `nothing_that_is_held_until_its_invented_height_is_old_undoes_a_safeguard` |
| `closing` | Nothing waits for an arriving order. | `a_gtc_that_an_earlier_ioc_waits_for_rests_until_that_has_traded` `a_gtc_that_is_ended_during_a_fill_is_not_said_to_rest` | `a_gtc_that_is_ended_during_a_fill_is_answered_as_it_ran_and_then_closed` |
| `contests` | No ioc waits in a line. | `an_ioc_that_is_cancelled_in_line_takes_on_no_further_fill` `known_issue_rivals_can_all_lose_on_slow_links_beside_waiters_that_could_take_their_offers` | `no_rival_is_given_up_while_it_has_time_to_retry` `one_rival_wins_on_slow_links_beside_waiters_that_could_take_its_offers` |
| `doctored` | Format 6's rules are tested in `old_history`, on histories that `05e49989` made. | `a_match_has_the_later_orders_price` `a_match_misdates_an_offer` | `a_stops_end_lists_another_fill` |
| `ending_limits` | Likewise. Several were expected failures. | `a_sweep_of_several_legs_keeps_its_places_while_it_waits_for_funds` `known_issue_a_cancel_passes_an_order_whose_own_offers_outlast_the_hold` `known_issue_a_crossing_replacement_that_never_trades_holds_up_later_takers` `known_issue_a_replacement_whose_old_offer_a_second_key_takes_holds_up_takers` `known_issue_a_switch_that_is_not_renewed_passes_an_earlier_order` | `a_crossing_replacement_that_never_trades_holds_up_no_later_taker` `a_replacement_whose_old_offer_a_second_key_takes_costs_no_taker_its_trade` `a_switch_that_is_not_renewed_passes_no_earlier_order` `known_issue_a_later_order_passes_one_that_waits_for_a_cancels_funds` `nor_one_whose_own_offers_take_seconds` |
| `endings` | Places are gone, and a replacement holds offers (D12). | `a_place_and_a_claim_that_waits_for_an_arriving_order_do_not_wait_for_each_other` `a_place_holds_up_no_claim_while_the_best_price_has_enough_for_both` `a_place_is_given_up_if_its_order_does_not_claim` `a_post_only_replacement_that_would_take_leaves_its_old_offer` `a_replacement_does_not_wait_for_a_claim_that_stands_behind_its_own_place` `an_end_waits_for_no_claim_that_cannot_take_its_offer` `no_later_order_or_cancel_passes_a_taker_that_waits_for_its_owners_offer_to_close` `with_no_delay_an_end_still_waits_for_the_next_commits_claims` | `a_replacement_and_an_order_of_the_other_side_do_not_wait_for_each_other` `a_replacement_that_is_not_placed_keeps_no_offer_from_a_later_order` `a_replacement_that_takes_holds_up_no_later_order_and_keeps_only_what_it_needs` `no_later_order_or_cancel_passes_a_replacement_that_takes` `with_no_delay_an_end_still_passes_no_order_on_its_way` |
| `instant/mod` | See `one_book::instant`. | `a_reduction_leaves_its_size_of_an_offer_that_a_match_gives_back` `known_issue_a_claim_takes_an_order_that_has_rested_across_an_unheard_one` `known_issue_a_gtc_that_misses_another_takes_effect_in_parts` `known_issue_an_order_falls_between_an_offer_and_its_replacement` `no_claim_is_refused_for_an_offer_that_a_match_has_left_to_it` `no_claim_passes_a_tied_offer_for_a_newer_one_at_its_price` `no_claim_stalls_behind_a_fence_that_has_its_answer` `no_gtc_rests_across_a_later_offer_that_a_match_held_when_it_was_served` `no_line_is_refused_because_a_claim_in_a_kept_place_waits_for_a_later_order` `no_new_order_rests_unasked_beside_a_place_and_so_closes_a_ring` `no_post_only_order_is_refused_for_an_offer_that_older_orders_will_take` `no_replacement_is_placed_ahead_of_an_earlier_one_that_it_would_meet` `no_replacement_takes_an_order_that_came_after_its_old_offer_had_closed` `orders_that_race_trade_as_in_an_instant_exchange_but_for_known_issues` `so_do_orders_that_race_with_edits_and_cancels` `so_do_those_that_race_through_a_short_partition` |  |
| `instant_with_no_delay` | See `one_book::instant`. | `orders_that_race_trade_as_an_instant_exchange_could_have_had_them` |  |
| `jams` | No line is refused. | `known_issue_on_the_slowest_links_a_market_stays_contended_after_a_surge` `known_issue_several_keys_whose_replacements_trade_have_anothers_refused` `no_match_takes_what_an_overfull_one_ahead_of_it_has_left` | `a_wide_cross_takes_no_worse_offer_ahead_of_a_better_one` `and_on_the_slowest` `nor_have_those_of_several_keys_that_trade` |
| `known_issues` |  | `known_issue_a_short_switch_fires_late` | `known_issue_an_offer_trades_for_its_markets_delay_after_its_switch_was_due` |
| `matching` | There are no best prices to tell, and no hint opens a match. Now `crosses`. | `a_cross_that_cannot_clear_backs_off` `a_hint_cannot_open_a_match_that_the_books_do_not_show` `a_hint_opens_a_match_only_if_it_names_an_offer_that_crosses` `a_new_order_in_the_home_does_not_pass_an_offer_whose_cross_the_home_has_yet_to_hear_of` `a_post_only_offer_is_no_self_trade_for_an_own_order_that_does_not_cross_it` `no_new_order_passes_resting_ones_that_take_several_matches` `only_a_better_price_is_told_at_once` | `a_gtc_that_crosses_nothing_is_freed_though_its_group_is_cut_off` `no_new_order_passes_a_wide_cross` `what_a_cross_leaves_goes_to_the_first_order_behind_it` |
| `newcomers` |  | `known_issue_a_switch_covers_an_asset_that_joined_just_before_its_first_arming` | `a_switch_covers_a_newcomer_each_time_that_it_fires` `a_switch_covers_an_asset_that_joined_just_before_its_first_arming` |
| `overtaking` | Lines are gone. The audit replays each book. | `a_match_goes_on_past_an_own_offer_that_an_earlier_leg_has_traded_with` `a_match_heeds_a_claim_for_as_long_as_that_can_wait` `a_match_leaves_out_an_order_that_is_later_than_a_claim_which_waits_for_it` `a_ring_through_a_match_ends_with_the_trades_of_the_only_order_that_fits` `an_ioc_that_is_cancelled_in_line_has_its_turn_and_holds_up_nobody_after_that` `in_a_busy_market_between_sites_few_claims_wait_and_none_passes_an_older_order` `known_issue_two_keys_hold_up_a_side_of_a_market_by_trading_small_offers` `known_issue_with_no_fence_a_replacement_is_matched_before_a_claim_that_has_waited_a_second` `known_issue_with_no_fence_an_ioc_passes_one_of_two_replacements_that_wait_for_each_other` `no_ioc_passes_an_older_gtc_where_there_is_no_ring` | `a_later_order_with_a_better_price_passes_no_ioc` `no_ioc_passes_an_older_gtc_among_orders_of_both_sides` `no_order_passes_another_in_a_busy_market_between_sites` `no_replacement_goes_before_an_ioc_on_slow_links_with_no_delay` `nor_does_one_in_a_market_with_no_delay` `two_keys_that_trade_thousands_of_small_offers_hold_up_nobody` |
| `priority` | Likewise. | `a_claim_that_an_older_order_outlasts_is_refused` `a_claim_waits_for_a_large_arriving_order_only_if_it_would_go_far_past_it` `a_replacement_that_kept_a_place_passes_no_offer_that_was_told_behind_that` `a_wide_cross_clears_in_a_few_matches_and_no_order_passes_it` `an_offer_that_a_match_holds_for_one_lot_is_not_passed_meanwhile` `nobody_waits_for_an_arriving_order_that_is_small_beside_the_claims_under_way` `the_place_of_an_order_that_does_not_come_back_is_soon_given_up` | `a_gtc_has_an_offer_that_its_group_has_not_heard_of_before_a_later_order` `a_replacement_takes_no_offer_that_came_behind_it` `an_order_behind_one_of_many_fills_is_neither_refused_nor_served_first` `no_order_passes_a_wide_cross_after_a_partition` `nor_is_one_that_a_gtc_is_taking_a_lot_of` |
| `reductions` | An end behind an order does not stop what that takes. | `an_edit_that_is_held_up_past_the_turn_of_its_end_trades_only_what_that_leaves` `an_edit_whose_fence_is_answered_late_takes_no_more_than_its_reduction_leaves` `an_order_that_takes_in_fill_after_fill_is_reduced_before_its_next` |  |
| `rings` | No ring can form. | `a_sweep_of_both_sides_neither_holds_up_a_replacement_nor_passes_it` | `a_sweep_of_both_sides_and_a_later_replacement_each_have_their_turn` |
| `session_switches` |  | `an_order_that_is_placed_after_it_was_due_gets_nothing` `known_issue_a_sessions_switch_that_is_not_renewed_passes_an_earlier_order` | `an_order_gets_nothing_once_the_firing_has_had_its_delay_and_one_exchange` `one_that_is_not_renewed_passes_no_earlier_order` |
| `shelter` | No market is sheltered. Now `sieges`. | `a_sweep_may_queue_for_an_offer_that_no_waiter_could_take` |  |
| `signers` |  | `a_keys_order_stops_at_an_own_offer_in_an_asset_where_it_may_not_cancel` `of_two_own_offers_that_rest_across_each_other_a_keys_ends_only_what_it_could_cancel` | `a_keys_order_stops_at_an_offer_that_its_owner_signed` |
| `stops` |  | `a_fok_that_queues_behind_a_rival_is_stopped` | `a_cancel_all_waits_for_a_fok_that_waits_for_a_sweep_and_lists_its_fill` |
| `switches` |  | `no_offer_trades_or_is_listed_once_its_switch_is_due` | `no_offer_trades_or_is_listed_one_exchange_after_its_switch_is_due` |
| `turns` | No order waits for a match. | `a_place_lasts_for_as_long_as_its_order_waits` `a_replacement_has_a_place_or_is_refused_and_one_key_cannot_have_them_all` `a_replacement_that_comes_to_cross_has_a_place` `an_edit_that_comes_to_cross_beyond_its_owners_share_of_places_still_ends_its_offer` `an_edit_that_is_refused_in_its_turn_leaves_no_place` `known_issue_a_claim_passes_a_post_only_order_for_an_offer_that_gives_way` `known_issue_a_place_is_lost_to_an_order_that_it_holds_up` `known_issue_an_ioc_passes_a_slightly_better_order_that_is_still_claiming` `known_issue_an_order_passes_one_that_follows_a_post_only_order_in_its_request` `no_edit_passes_a_reduction_that_waits_for_a_match` `so_has_one_that_crosses_an_offer_which_its_group_has_yet_to_hear_of` | `a_replacement_keeps_an_offer_that_its_group_has_yet_to_hear_of` `a_replacement_keeps_its_offer_behind_an_order_of_many_fills` `a_replacement_keeps_its_offer_beside_a_thousand_others` `hundreds_of_edits_that_come_to_cross_all_end_their_offers` `no_edit_passes_a_reduction_of_an_offer_that_is_being_taken` `no_ioc_passes_a_slightly_better_order_that_is_still_taking` `no_order_passes_a_post_only_one_for_an_offer_that_gives_way` `no_order_passes_one_that_follows_a_post_only_order_in_its_request` |
| `waiting` |  | `a_post_only_order_that_cannot_be_checked_says_so` |  |
| `words` | Every market is fenced, so no claim is announced. See `fences` and `one_book::keeping`. | `a_cancel_waits_for_a_claim_that_its_markets_other_group_has_announced` `a_market_that_was_founded_with_a_delay_depends_on_no_word` `a_member_whose_claim_did_not_come_holds_cancels_only_briefly_for_a_minute` `known_issue_with_no_fence_a_false_word_holds_another_groups_cancels_for_half_a_second` |  |
