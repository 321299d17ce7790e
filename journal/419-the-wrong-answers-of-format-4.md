# The wrong answers of format 4

This lists each bug of format 4 that lost money or gave a wrong answer, by its row in that release's list. Of those found later, it has the ledger's that are left. The [known issues](../docs/known-issues.md) have the rest.

A *script* showed its bug on real peers. The scripts are not in this repository. All 26 passed once on `46f624e3`, with and without their triggers.
Three were ported: the two for FIX now give a password, one of them skips messages with no ClOrdID, and the guess at a `Ready` includes the trade's time.

| Row | Bug, and its script | State | Test | Journal | What is left, and its proof |
|---|---|---|---|---|---|
| 13d | A try ran after its retry was refused: `known-refused-retry-then-pays` | Fixed | `a_try_from_a_fast_clock_does_not_run_after_another_signers_retry_was_refused` | [Bug](bugs/lead-ccxt-rejected-retry-then-trades.md), [230](230-citations-in-place-of-clocks.md) |  |
| 13a, 13b | An order outlived a stop, or a grant a revocation: `known-uncited-order-outlives-stop` | Fixed | `what_could_undo_a_safeguard_must_cite_a_commit_from_the_first_day` | [Bug](bugs/core-stop-forgets-order-of-fast-clock.md), [230](230-citations-in-place-of-clocks.md) |  |
| 13c | The same with no funds | Fixed | `an_account_with_no_funds_is_guarded_as_well` | [Bug](bugs/core-stop-forgets-order-of-fast-clock.md), [230](230-citations-in-place-of-clocks.md) |  |
| 14 | Two actions had one answer: `known-two-actions-one-answer` | Fixed | `another_action_under_a_used_number_has_its_own_id_and_answer` | [Bug](bugs/api-other-action-gets-first-answer.md), [231](231-an-id-covers-its-action.md) |  |
| 17a | An answered retry "may still run": `known-ended-retry-may-still-run` | Fixed | `a_retry_whose_first_try_is_forgotten_gets_its_answer_from_history` | [Bug](bugs/retry-of-pending-loses-its-answer.md) |  |
| 13e | A later try was called superseded: `known-sound-try-is-superseded` | Fixed | `test_an_order_that_is_surely_later_than_another_programs_refusal_runs` | [Bug](bugs/sound-order-superseded-after-refusal.md), [232](232-what-a-barred-try-is-told.md) |  |
| x6 | An old transfer's retry paid twice | Fixed | `a_transfer_that_may_be_older_than_the_ledgers_ids_is_refused_however_late_it_comes` | [Bug](bugs/panel-kb1-transfer-pays-twice-after-upgrade.md) |  |
| 3a | A fill after a switch was unlisted: `known-fill-after-switch-is-not-listed` | Fixed | `a_fill_that_is_made_after_the_switch_of_a_group_that_is_cut_off_is_listed` | [Bug](bugs/panel-kb4-fill-after-fired-switch.md), [235](235-a-stop-lists-its-fills.md) |  |
| 3b | The same by an appeal | Fixed | `so_is_one_that_the_panel_decides_whenever_the_switch_fires` | [Bug](bugs/panel-kb4-fill-after-fired-switch.md), [235](235-a-stop-lists-its-fills.md) |  |
| 12a | An aborted ioc looked unfilled: `known-aborted-replacement-looks-unfilled` | Fixed | `an_aborted_ioc_that_replaced_an_order_says_that_it_was_aborted` | [Bug](bugs/record-kb3-aborted-ioc-unfilled.md) |  |
| 12b | The same in a second fill | Fixed | `an_aborted_ioc_that_had_already_traded_says_that_it_was_aborted` | [Bug](bugs/record-kb3-aborted-ioc-unfilled.md) |  |
| 26a | A `Ready` confirmed accounts: `known-public-ready-confirms-accounts` | Fixed | `a_guess_at_all_parties_of_a_fill_cannot_be_checked_against_its_ready` | [Bug](bugs/kb29-private-records-can-be-guessed.md), [237](237-a-salt-in-the-terms.md) |  |
| 26b | An owner's pass could not be withdrawn: `known-owners-pass-cannot-be-withdrawn` | Fixed | `an_owner_withdraws_its_lasting_passes_and_can_sign_another_at_once` | [Bug](bugs/known-owners-pass-cannot-be-withdrawn.md) |  |
| 28 | A trade had two times: `known-trade-has-two-times` | Fixed | `a_trade_has_one_time_for_both_parties` | [Bug](bugs/kb10-times-of-a-trade.md), [236](236-a-time-in-the-terms.md) | Trades from before the upgrade keep theirs. |
| 25a | A proof left out claims | Fixed | `a_proof_cannot_leave_out_a_claim_that_was_refused_after_the_last_trade` | [Bug](bugs/kb7-last-claims-of-an-ended-offer.md), [239](239-counts-that-nobody-can-thin.md) |  |
| 25b | A statement left out requests | Fixed | `a_statement_cannot_leave_out_a_signed_request` | [Bug](bugs/clients-liar-thins-a-statement.md), [239](239-counts-that-nobody-can-thin.md) |  |
| x1 | An ioc passed a gtc between its fills: `known-new-order-passes-large-arriving-order` | Fixed | `an_order_keeps_its_place_between_its_fills` | [Bug](bugs/record-kb11-new-order-passes-resting.md), [240](240-one-line-for-each-market.md) |  |
| 15c | A new order passed a wide cross | Fixed | `no_new_order_passes_a_cross_that_outlasts_half_the_delay` | [Bug](bugs/record-kb11-new-order-passes-resting.md), [240](240-one-line-for-each-market.md) |  |
| 15b | It passed one whose price was lost: `known-new-order-passes-cross-after-heal` | Fixed | `no_new_order_takes_a_bid_whose_price_was_lost_just_before_a_partition_healed` | [Bug](bugs/record-kb11-new-order-passes-resting.md), [240](240-one-line-for-each-market.md) |  |
| 15a | It passed an offer in a doomed fill | Fixed | `no_new_order_passes_an_offer_that_a_doomed_fill_still_holds` | [Bug](bugs/record-kb11-new-order-passes-resting.md), [240](240-one-line-for-each-market.md) |  |
| 16a | Last look by failing replacements: `known-failing-replacements-give-a-last-look` | Fixed | `a_replacement_that_cannot_be_funded_is_refused_at_once_and_gives_no_head_start` | [Bug](bugs/core-withdrawn-replacements-skip-cancel-delay.md), [245](245-hold-the-end-not-the-action.md) |  |
| 16b | A self-trade skipped the delay: `known-self-trade-with-another-skips-delay` | Fixed | `an_ioc_that_trades_with_another_leaves_its_owners_offer_for_the_delay` | [Bug](bugs/ledger-self-trade-skips-cancel-delay.md), [247](247-an-offer-that-gives-way.md) |  |
| 16c | Last look behind a late stream: `known-late-stream-gives-a-last-look` | Fixed | `a_maker_gains_no_time_to_cancel_behind_a_stream_that_is_a_second_late` | [Bug](bugs/ledger-cancel-passes-claim-behind-cross.md), [245](245-hold-the-end-not-the-action.md) |  |
| 16d | A cancel passed an ioc behind own offers: `known-cancel-passes-order-behind-own-offers` | Fixed up to 3.5 s | `no_cancel_passes_an_order_behind_thousands_of_own_offers_on_slow_links`, `known_issue_a_cancel_passes_an_order_whose_own_offers_outlast_the_hold` | [Bug](bugs/end-passes-order-behind-many-own-offers.md), [290](290-who-may-go-before-a-claim-that-waits.md) | Proved for others' offers. For own offers **only if each gets its record first**. |
| 27 | A group in reach was called unreachable: `known-post-only-blames-a-group-in-reach` | Fixed | `so_does_one_that_has_waited_two_seconds` | [Bug](bugs/post-only-refused-unasked-after-a-wait.md) |  |
| 10a | A crossing replacement was jumped | Fixed if it crosses on arrival | `no_later_order_or_cancel_passes_a_taker_that_waits_for_its_owners_offer_to_close` | [Bug](bugs/kb27-takers-apart-from-cancels.md), [248](248-a-place-for-a-taker-that-waits.md) | One that comes to cross during its delay has no place. **No proof.** |
| 10b | With no delay, a member cancels first | Left | `known_issue_with_no_delay_a_member_cannot_cancel_on_seeing_an_order_open` | [Bug](bugs/kb33-checks-that-excused-faults.md) | The market's choice |
| x2 | A marked quote is jumped | Left | `a_member_jumps_a_plain_gtc_order_only_if_it_is_marked_as_a_quote` | [Bug](bugs/kb27-page-orders-go-unsealed.md) | The trader's choice |
| 11 | The page's broker read its orders | Fixed | `a broker's page takes no order, and has no code that could` | [Bug](bugs/kb27-page-orders-go-unsealed.md), [262](262-who-serves-the-trading-page.md) |  |
| 9 | A commit that never was verified | Fixed | `a_header_loses_its_warrant_once_one_of_its_signers_is_replaced` | [Bug](bugs/retired-key-completes-a-wrong-guess.md), [250](250-no-guessed-signatures.md), [350](350-signing-with-the-vote-again.md) |  |
| 8a | A client believed retired keys | Fixed | `half_of_the_groups_cannot_confirm_a_roster_since_they_may_all_have_missed_two_handovers` | [Bug](bugs/panel-kb2-seats-approved-together.md), [251](251-a-lease-on-the-roster.md) | 251 proves that a new client can be deceived by the retired keys of many groups. |
| 8b | The same from its old roster | Fixed for two handovers | `a_stored_roster_counts_alone_only_while_its_lease_runs` | [Bug](bugs/panel-kb2-seats-approved-together.md), [251](251-a-lease-on-the-roster.md) | One unheard handover can deceive, with a liar and a third member that is cut off. That is the price of replacing a member at once. |
| 24 | A genuine file could not be verified | Fixed | `members_vouch_for_a_pruned_commit_after_each_of_them_has_been_replaced` | [Bug](bugs/kb8-files-after-handovers-and-pruning.md), [252](252-the-chronicle.md) | A commit that [all pruned before the upgrade](bugs/pruned-before-format-5-stops-verifying.md) gets "cannot tell". |
| n1 | An edit called untraded size filled: `outside-edit-calls-untraded-size-filled`, `outside-fix-replacement-counts-untraded-size` | Fixed | `test_an_edit_that_meets_a_fill_shows_what_was_sold` | [Bug](bugs/edit-calls-untraded-size-filled.md), [246](246-a-replacement-counts-what-traded.md) |  |
| n2 | An ioc passed the best offer: `outside-ioc-passes-best-offer` | Fixed | `an_offer_that_takes_one_lot_on_arrival_is_not_passed_meanwhile` | [Bug](bugs/ioc-passes-offer-that-claims.md), [241](241-offers-that-claim.md), [345](345-the-border.md) | A gtc with no answer yet may count as the later order (M7). |
| n3 | Withdrawals lost their payer: `user-withdrawals-lose-their-payer` | Fixed | `a_withdrawal_names_its_payer_or_is_refused_and_a_flood_of_them_is_bounded` | [Bug](bugs/user-withdrawals-lose-their-payer.md), [257](257-dust-and-its-payers.md) |  |
| n4 | A trading key emptied the account: `user-trading-key-empties-account` | Fixed | `a_key_passes_a_better_offer_only_if_it_may_name_offers` | [Bug](bugs/user-trading-key-empties-account.md), [255](255-rights-for-keys.md) | It can still make bad trades through the book. |
| n5 | Python's pass opened the account: `outside-python-pass-opens-whole-account` | Fixed | `test_a_calls_pass_lets_its_broker_ask_nothing_else` | [Bug](bugs/outside-python-pass-opens-whole-account.md), [256](256-a-pass-for-one-call.md) |  |
| n6 | A stopped gateway left orders live: `outside-fix-stop-leaves-orders-live` | Fixed | `a_stop_or_a_kill_cancels_the_orders_that_must_not_outlast_their_client_and_no_others` | [Bug](bugs/fix-stop-leaves-orders-live.md), [260](260-a-gateway-that-ends.md) |  |
| n7, x8 | Opening balances were misread: `outside-balances-thousands-misread` | Fixed | `what_could_be_misread_is_refused_with_its_line` | [Bug](bugs/outside-balances-thousands-misread.md) |  |
| n8 | All could read them: `outside-opening-balances-readable-by-all` | Fixed | `only_the_user_who_assembles_can_read_the_opening_balances` | [Bug](bugs/outside-opening-balances-readable-by-all.md) |  |
| n9 | The page erased an answer, and two untruths | Fixed | `an order that waits for its group is given no deadline` | [Bug](bugs/page-erases-unseen-answer.md) |  |
| n10 | CCXT did not find a filled order | Fixed | `test_ccxt_finds_an_order_that_has_ended_by_its_client_id` | [Bug](bugs/ccxt-filled-order-not-found.md) |  |
| n11 | A FIX reset lost fills | Fixed | `a_reset_brings_the_fill_that_was_sent_and_not_read_and_none_that_was_read` | [Bug](bugs/fix-reset-loses-unread-fills.md), [261](261-a-reset-sends-unread-reports-again.md) |  |
| None | A tunnel opened FIX to all | Fixed | `only_a_test_network_on_loopback_does_without_passwords` | [Bug](bugs/fix-tunnel-opens-sessions.md) |  |
| Later | An ioc falls between an offer and its replacement | Left in a ring | `known_issue_an_ioc_passes_one_of_two_replacements_that_wait_for_each_other` | [Bug](bugs/line-ioc-passes-a-replacement.md), [290](290-who-may-go-before-a-claim-that-waits.md) | Proved |
| Later | A switch that lapses passes an order | Left | `known_issue_a_switch_that_is_not_renewed_passes_an_earlier_order` | [Bug](bugs/lapsed-switch-passes-earlier-order.md) | Proved |
| Later | An order that waits for proceeds is passed | Left | `known_issue_a_later_order_passes_one_that_waits_for_a_fills_proceeds` | [Bug](bugs/waiting-order-has-no-place.md) | Proved |
| Later | A replacement is matched before a claim | Fixed in part | `known_issue_a_replacement_is_matched_before_a_claim_that_has_waited_a_second` | [Bug](bugs/line-later-order-goes-first.md), [415](415-how-long-a-match-heeds-a-claim.md) | Proved for a ring. **No proof** for the other cases in 415. |
| Later | A leaked reserve key stays in force | Left | `known_issue_a_leaked_reserve_key_can_spend_later_withdrawals` | [Bug](bugs/reserve-key-cannot-be-replaced.md) | **No proof**: a fix exists. No answer is wrong. |
