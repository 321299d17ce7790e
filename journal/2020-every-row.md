# Every bug of release 0.7.0, and what became of it

Three lists of bugs were made at `325c7de0`: the testers' new finds, the known bugs (K) and the faults of the trading page (P). This is the state of each row at the end of the work on format 8. Its reader wrote none of the fixes, but for the two that are marked ‡.

| List | Fixed | Partly | Tried and failed | No fix exists | Not reached | Obsolete | Manual only |
|-|-|-|-|-|-|-|-|
| New finds | 75 | 8 |  | 1 |  | 1 | 2 |
| Known bugs | 24 | 23 | 9 | 9 | 32 | 1 |  |
| The page | 18 | 1 |  |  |  |  |  |

- **Fixed** names a test, or says that there is none. Each name was checked against the source. Whether it fails without its fix was not tried again. A `*` ends a long name.
- **Partly** says what is left. **Tried and failed** links an attempt from this work. A row that only earlier releases tried, or for which fixes were only weighed, is **not reached**.
- **Manual only** means that the manual was changed to say what the code does.

Bugs that were found since have their own files in [the list](bugs/README.md).

## The new finds

The scripts ran once each on real peers of `d631d1ef`, three at a time on three cores of a very busy machine. A ✓ means that the script also passed with `--control`. [A port](trials/finds/README.md) ran where there is one. Those of the first two tables, but for the two that upgrade, passed again on `4f25e6c6`, after most of the book's last changes. Of the others, only those that had failed ran on later builds.

### Losses and leaks

| Script | State | Test, or entry | The script now |
|-|-|-|-|
| `liars7-stranger-fills-history-in-anothers-name` | Fixed | `a_request_with_no_grant_is_in_neither_history_nor_*` | Passes, ✓ |
| `ops7-fetched-flood-pushes-out-history` | Fixed | `a_fetched_flood_neither_ends_the_fetching_*` | Passes, ✓ |
| `door7-mistyped-account-is-paid` | Fixed | `no_mistyped_account_is_a_payee_in_any_case` | Passes, ✓ |
| `clients7-resolve-says-a-paid-transfer-moved-nothing` | Fixed | `test_a_miss_in_one_accounts_history_says_nothing_*` | Passes, ✓ |
| `record7-retry-of-an-edited-order-is-called-another-action` | Fixed | `the_repeat_of_an_edited_order_gets_its_own_answer_*` | Passes, ✓ |
| `liars7-another-firm-sees-private-orders` | Fixed | `no_other_member_of_a_brokers_group_sees_its_traders_*` | Passes, ✓ |
| `liars7-revoked-key-still-bars-a-program` | Fixed | `a_revoked_keys_stop_bars_no_order_that_has_heard_of_it` | Passes, ✓ |
| `liars7-verify-passes-export-without-its-trade` | Fixed | `a_statement_without_its_requests_does_not_pass_*` | Passes, ✓ |

### The book

| Script | State | Test, or entry | The script now |
|-|-|-|-|
| `book7-sweep-passes-free-offers-for-a-far-one` | Fixed | `a_sweep_passes_no_tied_offer` | Passes, ✓ |
| `book7-waiting-sweep-hides-picks-from-the-next` | Fixed | The same | Passes, ✓ |
| `book7-audit-fails-sweep-beside-a-waiting-one` | Partly | The same. [Not reached](bugs/audit-fails-format-7-at-its-limits.md) for history of format 7. | Passes, ✓ |
| `record7-sale-after-an-outage-goes-far-past-a-held-bid` | Fixed | `cuts_and_pauses_cost_no_order_its_price_or_turn`. It has no test or bug file of its own. | Its set-up no longer arises. A new port passes, ✓, and fails on 0.7.0. |
| `record7-sale-at-the-end-of-a-cut-misses-an-answered-bid` | Fixed | `a_sale_at_the_end_of_a_cut_gets_the_price_of_an_answered_bid` | Passes, ✓ |
| `record7-waiting-edit-costs-saved-bids-their-turn` | Fixed | `a_bid_that_has_waited_through_a_stall_costs_no_saved_bid_*` | Passes, ✓ |
| `record7-waiting-ioc-passes-a-later-sweeps-pick` | Fixed | `failing_sweeps_and_short_lives_change_no_trade` | Passes, ✓ |
| `record7-later-offer-at-one-price-trades-first` | Fixed | `an_edit_that_places_nothing_costs_no_maker_its_turn` | Passes, ✓ |
| `record7-sweep-is-told-too-little-is-offered` | Fixed | `no_sweep_or_order_with_seconds_to_live_passes_*` | Passes, ✓ |
| `book7-stranger-holds-up-a-cancel` | Fixed | `no_stranger_holds_up_an_end_for_more_than_one_more_wait_*` | Passes, ✓ |
| `book7-requoting-delays-cancel-alls` | Fixed | The same | Passes, ✓ |
| `book7-burst-of-edits-stalls-a-market` | Fixed | `a_burst_of_edits_costs_a_few_visits_each` | Passes, ✓ |
| `book7-one-traders-ends-shut-out-all-buyers` | Fixed | `one_traders_ends_leave_the_window_to_orders` | Passes, ✓ |
| `record7-reduced-bid-vanishes-after-a-cut` | Fixed | `a_bid_that_its_group_has_reduced_alone_stays_*` | Passes, ✓ |
| `book7-revoked-key-still-cancels` | Fixed | `an_order_of_any_kind_keeps_what_it_has_taken_*` | Passes, ✓ |
| `book7-sweep-dates-a-trade-after-its-bid-expired` | Fixed | `no_sweep_dates_a_trade_after_its_bid_has_expired_*` | Passes, ✓ |
| `book7-audit-fails-edit-that-never-expires` | Fixed | `an_edit_may_have_the_latest_expiry_that_there_is` | Passes, ✓ |
| `book7-audit-fails-fok-at-its-limits` | Fixed | No test: the rule is gone, and the audit of format 7 [was mended](bugs/audit-fails-format-7-at-its-limits.md). | Passes, ✓ |
| `book7-audit-fails-order-past-many-own-offers` | Partly | The rule is gone. [Not reached](bugs/audit-fails-format-7-at-its-limits.md) for history of format 7. | Passes, ✓ |
| `liars7-losing-seller-has-no-proof` | Fixed | `a_loser_can_prove_which_claim_beat_it` | Failed. Passes since its later fix, ✓ |
| `ops7-carried-fok-completes-with-nothing` | Fixed | `a_fok_whose_refusal_comes_after_the_upgrade_is_refused` | Passes from format 7 to 8 |
| `ops7-old-broker-calls-a-traded-edit-forged` | Obsolete | [Format 6 now upgrades with a stop](bugs/old-broker-calls-a-traded-edit-forged.md). | Passes from format 7 to 8 |
| `ledger-overdue-switches-let-offers-trade` | Partly | See K12. | Passes, ✓ |

### Clients

| Script | State | Test, or entry | The script now |
|-|-|-|-|
| `clients7-order-rests-after-cancel-by-client-id` | Fixed | `an_order_that_was_called_for_before_a_cancel_by_its_client_id_*` | Passes, ✓ |
| `clients7-one-dead-group-fails-a-whole-batch` | Fixed | `test_each_action_of_a_batch_goes_by_itself` | Passes, ✓ |
| `clients7-js-page-cursor-skips-trades` | Fixed | The pages that lived.test.js reads while it trades | Passes, ✓ |
| `clients7-js-resume-loses-trades` | Fixed | "a stream that fails says where to resume" | Passes, ✓ |
| `clients7-liar-empties-fetch-claims` | Fixed | `test_no_liar_hides_the_claims_on_an_offer_that_has_ended` | Passes, ✓ |
| `clients7-watch-orders-closes-a-leg-twice` | Fixed | `test_a_watch_tells_each_leg_of_a_sweep_once` | Passes, ✓ |
| `clients7-one-broker-down-bars-recent-trades` | Fixed | `test_history_is_called_pruned_only_on_an_honest_brokers_word` | Passes, ✓ |
| `clients7-one-broker-down-bars-proofs` | Fixed | `test_a_proof_is_made` | Passes, ✓ |
| `clients7-one-broker-down-delays-started-orders` | Fixed | `test_a_started_orders_answer_waits_for_no_search` | Passes, ✓ |
| `clients7-liars-outvote-an-honest-broker` | Fixed | `test_liars_do_not_keep_an_order_from_an_honest_broker` | Passes, ✓ |
| `clients7-granted-key-is-never-told-not-found` | Fixed | `test_a_key_with_grants_in_just_its_market_learns_*`. Commands over all assets [still exit with 1](bugs/granted-key-is-never-told-not-found.md). | Passes, ✓ |
| `clients7-js-short-timeout-kills-the-process` | Fixed | "a short timeout does not kill a program" | Passes, ✓ |
| `clients7-one-broker-fills-the-clients-memory` | Fixed | `a_session_ends_once_too_much_of_it_is_unread` | Passes, ✓ |
| `outside7-gevent-freezes-the-process` | Fixed | `test_a_program_trades_under_gevent` | Passes, ✓ |
| `clients7-programs-of-the-last-release-break` | Fixed | ‡ `test_an_edit_may_only_refill_or_rename_its_order` and three more | Failed. Passes since its later fix, ✓ |
| `outside7-ccxt-cancel-at-exit-leaves-orders` | Fixed | `test_a_handler_at_exit_can_cancel` | Passes, ✓ |
| `outside7-python-loses-its-roster-in-silence` | Fixed | `test_a_roster_that_cannot_be_saved_is_told_of` | Failed. Passes since its later fix, ✓ |
| `outside7-failed-connection-names-no-cause` | Fixed | `test_a_failed_connection_names_its_cause` | Failed. Passes since its later fix, ✓ |
| `outside7-js-bundle-cannot-find-its-core` | Fixed | "a bundled program finds its core" | Not run: it installs packages |
| `outside7-js-exit-waits-for-a-silent-broker` | Fixed | "a silent broker does not keep a program alive" | Passes, ✓ |
| `outside7-freqtrade-ends-in-tracebacks` | Fixed | `test_freqtrade_sees_that_the_exchange_needs_closing` | Not run: it installs packages |
| `door7-fix-order-passes-mass-cancel` | Fixed | `an_order_waits_for_a_cancel_that_may_clear_an_own_offer_*` | Passes, ✓ |
| `door7-fix-edit-in-doubt-blames-funds` | Fixed | `an_order_is_new_before_a_replacement_that_places_nothing_*` | Passes, ✓ |
| `door7-fix-used-up-reduction-gets-no-reject` | Manual only | The manual now says what the gateway does. | Passes, ✓ |
| `user7-plain-cancel-is-called-cancelled-first` | Manual only | [The manual gives both meanings](bugs/plain-cancel-is-called-cancelled-first.md). | Passes, ✓ |
| `user7-dead-bots-bid-stays-beside-another-bot` | Fixed | `test_a_dead_bots_bid_ends_beside_another_bot` | Failed. Passes since its later fix, ✓ |
| `user7-stopped-bot-cancels-later-orders` | Fixed | `test_a_bot_that_is_stopped_leaves_no_switch_armed` | Passes, ✓ |
| `user7-restarted-bot-passes-its-max-position` | Fixed | `test_a_restarted_bot_keeps_its_position` | Passes, ✓ |
| `user7-example-bot-dies-of-an-outage` | Fixed | `test_a_bot_goes_on_when_its_stream_of_trades_fails` | Passes, ✓ |

### Groups, links and operators

| Script | State | Test, or entry | The script now |
|-|-|-|-|
| `group7-cut-after-a-restart-stops-the-hub` | Partly | See K33. | Not run: it needs quiet cores |
| `group7-spare-far-behind-is-called-ready` | Fixed | `a_spare_that_is_many_seconds_behind_is_not_called_ready` | Passes, ✓ |
| `liars7-seal-dropper-bars-all-takers` | Fixed | `a_route_that_drops_one_kind_of_request_*` | Passes, ✓ |
| `ops7-bids-eat-a-short-keepers-reserve` | Fixed | `a_keeper_that_is_short_of_space_is_sent_no_bid_*` | Passes, ✓ |
| `stress7-slow-sweeps-appeal-and-collapse` | Partly | `slow_sweeps_end_with_no_appeal`. [Tried and failed](bugs/slow-sweeps-appeal-and-collapse.md) on a starved host. | Not run: it needs quiet cores |
| `stress7-lost-packets-leave-a-link-narrow` | Fixed | `the_window_is_soon_back_after_bursts_of_loss`. The script has [never passed](1740-a-link-chooses-its-way.md), nor has its control at that load. | Not run: it needs quiet cores |
| `outside7-longer-route-stops-trade-on-lossy-links` | Fixed | `a_longer_route_does_not_choke_a_link_that_loses_packets` | Passes at a second try. The first, and its control, were "too busy to tell". |
| `group7-healed-lossy-link-stops-the-group` | Fixed | `megabytes_that_wait_for_a_new_lossy_link_*`. The script has passed [only at half of its load](1740-a-link-chooses-its-way.md). | **Fails** with 45 s, and its control with 35 s |
| `group7-limited-udp-stops-trade-for-good` | Fixed | `a_link_that_does_worse_on_its_courier_leaves_it_*` | Passes. Its control was too starved to start. |
| `group7-reordered-datagrams-slow-trade-for-good` | Fixed | The same | "Too busy to tell" |
| `outside7-port-keeping-nat-leaves-links-on-tcp` | Fixed | `the_listener_sends_no_datagram_before_the_dialler_has` | Passes, ✓ |
| `door7-sessions-use-up-the-peers-files` | Fixed | `sessions_over_web_sockets_leave_files_free_*` | Passes, ✓ |
| `door7-sessions-shut-the-broker` | Fixed | `the_limit_on_one_address_spares_the_address_*` | Passes, ✓ |
| `door7-seatless-outage-stalls-sound-market` | Fixed | ‡ `test_a_seatless_broker_keeps_a_session_while_one_group_is_down` | Failed. Passes since its later fix, ✓ |
| `ops7-damaged-export-stops-an-upgraded-peer` | Fixed | `a_ledger_outlives_its_folder_of_staged_programs_*` | Passes from format 7 to 8 |
| `ops7-replacing-a-dead-member-drops-the-auditor` | Fixed | `test_a_dead_members_successor_names_its_auditor` | Passes, ✓ |
| `user7-closed-reserve-makes-withdrawals-dust` | Partly | `test_withdrawals_go_on_after_a_leaked_reserve_is_moved`. [Not reached](bugs/moved-reserve-makes-withdrawals-dust.md) if over half of the supply is issued. | Passes, ✓ |
| `user7-alert-blames-a-sound-group` | Fixed | `test_a_member_of_a_group_that_is_down_blames_no_other` | Passes, ✓ |

### With no script

| Find | State | Test, or entry |
|-|-|-|
| An old order's read outlasts its timeout | Partly | `test_old_orders_are_read_by_their_own_records`. [Not reached](bugs/old-order-outlasts-its-timeout.md) for an id that placed nothing. |
| Watches of orders and balances cannot resume | Fixed | `test_watches_of_orders_and_balances_resume` |
| An edit's retry both may have run and is safe | Fixed | `test_a_retry_that_is_not_sent_does_not_advise_signing_anew` |
| A granted key buys what it cannot read | No fix exists | [Each way breaks a promise](bugs/granted-key-buys-what-it-cannot-read.md). |
| JavaScript: `unfinished()`, and a timeout of 30 days | Fixed | "an order whose steps are left does not stay unfinished", "a timeout of thirty days overflows no timer" |
| JavaScript: a supply over 2^53 | Fixed | "a genesis object whose supply has been rounded" |
| JavaScript: a store that cannot be written, and the 129th client | Partly | "a store that cannot be written is named". No entry speaks of the 129th client. |
| Python: a thread that outlives `main`, and a signal handler | Fixed | `test_a_thread_that_outlives_main_connects_by_name`, `test_a_signal_handler_can_cancel_during_a_close` |
| Commands name no group that is down | Fixed | `test_a_command_that_reads_names_the_group_that_is_down` |

The list's leads were not followed up here.

## The known bugs

| Id | Bug | State | Test, or entry |
|-|-|-|-|
| K1 | A flood flushes a retention | Partly | `no_size_of_flood_that_waits_to_be_thinned_counts_*`. For a key with funds: [tried and failed](1620-a-least-age-for-history.md), and [argued to have no fix](1961-what-no-rule-can-keep.md). |
| K2 | A look-alike id pays twice | Partly | `a_transfer_like_one_of_format_6_is_paid_only_if_*`. Once a network has run format 7, [two ways were weighed](bugs/client-id-with-line-ending-pays-again.md) and neither built. |
| K3 | A repeat is told `never_ran` | Fixed | `a_repeat_that_comes_too_late_is_not_told_that_its_order_never_ran` |
| K4, K5 | An order passes a held offer | Fixed | `no_order_passes_a_better_offer_whose_holder_then_places_nothing`, `the_hardest_races_so_far_are_explained` |
| K6 | No place while a cancel frees the funds | Not reached | [Open](bugs/waiting-order-has-no-place.md) |
| K7 | An order passes size that comes back | Partly | `the_first_sweep_that_fails_costs_no_other_order_its_price`, `no_claim_passes_size_whose_fill_the_keeper_then_gives_up`. In a partition [an ioc can still find nothing](bugs/order-passes-size-that-comes-back.md). |
| K8 | A liar's cancel passes a sweep | Not reached | [Open](bugs/cancel-passes-a-third-homes-sweep.md) |
| K9 | An edit loses its turn | Partly | `no_sweep_or_order_with_seconds_to_live_passes_*`. One that its group places again still does, and [its false `insufficient_funds`](bugs/edit-lacks-funds-that-have-come.md) now has an expected failure. |
| K10 | Two iocs' worse price in a surge | Not reached | Not traced. [Its likely cause](1721-later-fills-fail-too.md) is gone. |
| K11 | A held offer loses its rank at an upgrade | Fixed | `an_offer_that_an_undecided_fill_holds_keeps_its_rank`. [An edited bid's rank](bugs/edit-ranks-by-its-receipt-after-an-upgrade.md) was not reached. |
| K12 | Trades after a switch was due | Partly | `an_order_trades_just_if_it_was_escrowed_before_the_switch_was_due`. [A very short switch](bugs/short-switch-waits-as-a-cancel.md) still waits. |
| K13, K14, K19 | Own offers that were set aside | Fixed | `no_cut_lets_an_order_trade_past_its_owners_offer_or_end_it` |
| K15 | A new group takes one group's time | Fixed | `a_new_group_yields_only_to_a_whole_jury`. [The cost](bugs/new-group-takes-one-groups-time.md) is a new known issue. |
| K16 | A switch misses an added asset | Fixed | `a_switch_covers_a_newcomer_while_half_of_the_founders_are_cut_off` |
| K17 | A new grant revives a cancel | Fixed | `a_new_grant_revives_no_cancel_from_a_fast_clock` |
| K18 | A read names no fill in doubt | Fixed | `test_a_read_names_the_fills_that_it_leaves_out` |
| K20 | A price guard goes by an old book | Fixed | `a_price_that_cannot_be_checked_is_sent_only_by_force` |
| K21 | The audit and a `Displace` | Fixed | No test: [that entry is gone](1511-a-self-trade-ends-the-newer-order.md). |
| K22 | `fetch_receipt` says `NotKept` | Fixed | `test_the_receipt_of_an_order_that_has_yet_to_arrive_is_waited_for` |
| K23 | A watch gives an earlier trade | Fixed | `test_a_watch_of_trades_starts_after_what_a_balance_has_shown` |
| K24 | A sealed order shows its key | Fixed | `test_nor_after_its_orders_have_traded` |
| K25 | Trades are not held to the limit | Fixed | `trades_must_keep_to_their_orders_side_price_and_size` |
| K26 | Over-faulted groups split a fill | Partly | `no_network_is_founded_in_which_one_group_can_split_a_fill`. For enough of them [no fix exists](bugs/kb5-retired-keys-forge-an-appeal.md). |
| K27 | One splits a sweep | Not reached | [Open](bugs/over-faulted-group-splits-a-sweep.md) |
| K28 | One ends any ask | Fixed | `it_cannot_end_an_ask_by_a_bid_in_its_owners_name` |
| K29, K46 | Retired keys, and a new client's wait | Not reached | [Open](bugs/retired-keys-deceive-a-new-client.md), [open](bugs/new-client-waits-for-half-of-the-groups.md) |
| K30 | Stolen keys | Not reached | [A feature](bugs/limits-that-break-no-promise.md) |
| K31 | Sealed work is cheap to cause | Not reached | [Open](bugs/sealed-work-is-cheap-to-cause.md) |
| K32 | Floods that go unfound | Not reached | [Open](bugs/kb30-floods-that-are-not-found.md) |
| K33 | A cut after a restart stops the hub | Partly | `a_member_that_returns_does_not_wait_for_one_that_goes_*`. [Tried and failed](1760-coming-back-under-load.md) on a starved host. |
| K34 | Members stopped early | Tried and failed | [Twelve runs](bugs/members-stopped-early-under-load.md) did not show it. |
| K35 | The peak is not carried | Tried and failed | [1780](1780-a-valve-driven-by-load.md), [1641](1641-certificates-on-demand.md) |
| K36 | An overload is called unreachable | Partly | `an_overload_puts_no_book_down_and_starts_no_appeal`. [A hub that is silent for 2 s](bugs/overload-is-called-unreachable.md) still is. |
| K37, K38, K59, K77 | The valve | Tried and failed | [1780](1780-a-valve-driven-by-load.md) |
| K39 | A short cut fails takers | Tried and failed | [1530's rules did not end it](bugs/short-cut-has-a-line-refused.md). [The second after a healing](bugs/takers-are-refused-after-a-healing.md) was not reached. |
| K40 | A failing sweep costs a seller | Partly | `a_short_fill_fails_alone`. For the seller, [two ways were weighed](bugs/failing-sweep-costs-a-seller-its-trade.md) and neither built. |
| K41 | Refused between sound groups | Not reached | [Not traced](bugs/sim-seeds-that-wait-too-long.md) |
| K42 | Mass expiry | Not reached | [Open](bugs/stress-kb21-mass-expiry.md). Its script was not run again. |
| K43, K48 | Handovers | Not reached | [Open](bugs/no-handover-after-the-256th.md), [open](bugs/lease-old-history-needs-a-voucher-each.md) |
| K44 | A reboot in a cut | Not reached | [Open](bugs/cut-off-restart-takes-no-cancels.md) |
| K45 | Loss with UDP blocked | Not reached | [Open](1080-links-that-lose-packets.md) |
| K47 | An offline check after a handover | Not reached | [Open](bugs/one-handover-stops-an-offline-check.md) |
| K49 | Bad brokers' delays | Not reached | [Open](bugs/dropped-greeting-costs-eight-seconds.md) |
| K50 | A certificate waits for its other group | Not reached | [Open](bugs/certificate-waits-for-its-other-group.md) |
| K51 | FIX rejects market orders | Not reached | [Open](bugs/fix-basket-of-market-orders-is-rejected.md) |
| K52 | A busy group forgets client ids | Not reached | [Open](bugs/crowded-group-forgets-client-ids.md) |
| K53 | Takers held up at no cost; a debtor's sweep | Not reached | [Open](bugs/place-holds-up-takers-at-no-cost.md), [open](bugs/debtor-is-refused-an-old-contest.md) |
| K54 | Three numbers, opening balances, an index | Not reached | [Open](bugs/two-numbers-for-one-symbol.md) |
| K55 | A slow upgrade, and its command | Partly | `test_staging_after_the_switch_says_that_it_is_done`. The pause was [only timed](1821-the-pause-from-format-7.md). |
| K56 | Waits and sizes | Not reached |  |
| K57 | Takers unserved 15 s after a surge | Not reached | [Open](bugs/takers-are-refused-around-a-surge.md). Its ten seeds were not run. |
| K58 | Long locks on a starved host | Tried and failed | [A cap on new fills](bugs/core-healed-split-holds-escrow-on-few-cores.md) did not end it. |
| K60 | A sweep's locks on slow links | Not reached | [Open](bugs/core-sweep-appeals-duel-between-sites.md) |
| K61 | A book stays crossed | Partly | `a_crossed_book_clears_though_round_trips_take_over_two_seconds`. Past 3.5 s it still does. |
| K62, K63, K66 to K68 | Old data | Not reached |  |
| K64 | Stops and cancels that old rows mislead | Partly | `a_stop_fails_in_a_newcomer_whose_rows_may_have_lost_*`. The other two stay. |
| K65 | Brokers and members of 0.6.0 | Obsolete | [Format 6 now upgrades with a stop](bugs/new-request-blinds-old-brokers.md). |
| K69 | The checker's excuses | Partly | [Deleted or narrowed](1960-the-checks-that-were-put-back.md), but for those that follow a rule. One is looser after a failing run. |
| K70 | `succession` was never traced | Not reached | It passed twice, and not 100 times. |
| K71 | An upgrade's fixture ignores a failure | Fixed | `test_a_client_trades_before_and_after_an_upgrade` |
| K72 | Narrowed promises | Partly | Those of K4, K5, K12, K15 and K17 are back. K8's is not, nor the claim's 1 s. |
| K73 | Changed rules | Partly | `a_post_only_edit_that_would_take_is_refused_and_its_old_offer_stays`, `no_sweep_dates_a_trade_after_its_ask_has_expired`. The others stay. |
| K74 | The simulator's checks | Partly | [All are back](1960-the-checks-that-were-put-back.md). Four of the 46 planted bugs were not found. |
| K75 | Python's deleted tests | Not reached | [Their cases were not ported](1960-the-checks-that-were-put-back.md). |
| K76 | The audit's and checker's gaps | Partly | [Closed](1960-the-checks-that-were-put-back.md), but for a book that is down for no reason. |
| K78 | Weaker scripts | Partly | `record9-check` counts priority and late switches. The five others were not reached. |
| K79 to K82 | Flaky tests | Partly | [1842](1842-tests-that-failed-under-load.md) and [1960](1960-the-checks-that-were-put-back.md) trace some, and name the rest. |
| K83 | An assertion with no test | Fixed | `no_block_goes_without_the_inputs_that_are_held_*` |
| K84 to K92 | Shown to have no fix | No fix exists | [K84](bugs/record-kb16-cut-off-keeps-locks.md), [K85](bugs/small-side-stops-trading.md), [K86](bugs/kb6-snapshot-signs-twice.md), [K87](bugs/panel-kb18-group-time-thrown-ahead.md), [K88](bugs/ops-absent-archive-skips-trades.md), [K89](bugs/waiting-order-has-no-place.md), [K90](bugs/cancel-of-a-retrys-id.md), [K91](bugs/asking-by-name-refuses-anothers-order.md), [K92](bugs/watchdogs-switch-misses-joined-asset.md) |
| K93 | A mistyped account is paid | Fixed | `no_mistyped_account_is_a_payee_in_any_case` |
| K94 | Revocations pile up in a cut | Fixed | `a_key_that_is_granted_and_revoked_in_a_cut_leaves_nothing_*` |
| K95 | An edit or ioc after its end | Fixed | `no_edit_that_waits_in_its_book_is_placed_after_*`, `an_ioc_does_not_trade_after_its_expiry_*` |
| K96 | A keeper sees who owns each bid | Tried and failed | [1592](1592-tags-for-owners.md) |
| K97 | Checks that were not run | Partly | [Forty machines](1640-format-8-on-forty-machines.md), [a second reading](1841-a-second-reading-of-the-recorded-load.md) of the checker, and [13 of the 14 large models](1960-the-checks-that-were-put-back.md). |
| K98 | The page's flaky test | Fixed | "while a group is down the page says so" |

## The trading page

| Id | Fault | State | Test, in a real browser |
|-|-|-|-|
| P1 | Paid twice in one tab | Fixed | "a withdrawal that is entered again while the first is on its way", "an order that is entered again after a switch of market" |
| P2 | In two tabs | Fixed | "of two tabs that were opened in an outage" |
| P3 | A stale "Nothing was sent" | Fixed | "a form does not say that nothing was sent while it sends" |
| P4 | Paid again once pruned | Fixed | "a payment whose answer was lost and then pruned" |
| P5 | An old preview | Fixed | "a market order whose cost was not on the screen" |
| P6 | A saved bid is called booked | Fixed | "across a partition a buy waits for the book" |
| P7 | A slipped digit | Fixed | "with no bids, or only a token one" |
| P8 | A preview counts an own offer | Fixed | "a preview stops at the trader's own offer" |
| P9 | The last sale, with a fee | Fixed | "with a firm's fee, what was bought can all be sold", `a_sale_with_a_fee_can_empty_an_account_and_be_repeated` |
| P10 | A mistyped account | Fixed | See K93. |
| P11 | Keys between tabs | Fixed | "no dialog outlasts the key that it was opened for" |
| P12 | An account as a secret key | Fixed | "an account is not taken for a secret key" |
| P13, P14 | Statements | Fixed | "a statement is read at its download" |
| P15 | Two notices | Fixed | "a payment whose answer was lost has one notice in all tabs" |
| P16 | A failure is not told | Fixed | "a failure is told though the key was locked meanwhile" |
| P17 | An edit destroys its order | Fixed | "an edit that would only destroy the order is refused" |
| P18 | A cancel-all names no asset | Fixed | "while one group is down the statement has the others" |
| Smaller | Six groups of faults | Partly | "Review refuses a payment that could not be made", "a key that stays unlocked is not shown as locked". The rest has no test, and was not checked here. |

## Since these tables

They are of `316ab675`, and their totals leave these out:

- **K8, and K53's free hold,** have arguments that no fix exists. An edit that is kept from taking has [a failed attempt](bugs/edit-is-kept-from-taking.md).
- **K54's three numbers** are fixed.
- **K75:** of the 93 deleted tests, [57 were covered, 9 are gone, 20 were ported and 7 were not reached](2080-the-deleted-python-tests.md).
- **Five scripts ran [on quiet cores](1871-format-8-on-forty-machines-again.md#scripts-on-quiet-cores).** Two pass, and three fail.
