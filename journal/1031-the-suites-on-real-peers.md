# The suites on real peers, on the one book

Most had never run on it. These are all the tests outside the ledger's own that changed, for a second reader.

| Test | Why it failed | Now |
|---|---|---|
| `trading::an_edit_keeps_what_it_does_not_name_*`, and Python's of that name | A post-only edit that would take was refused. It now ends its old offer (D12). | Demands `would_take`, nothing filled and no open order |
| `trading::verify_finds_offline_that_a_proof_leaves_out_a_last_claim` | It needed a claim that trades nothing, and used the owner's own take. That has no `Claimed` now. | A sweep whose other leg fails. The assertions are the same. |
| `verify`'s `omissions::a_proof_cannot_leave_out_a_claim_*` | It needed refused takes, which have no `Claimed` now. | Sweeps whose other leg fails. An offer that has filled can have no later claim, so that form of format 6's proofs has lost its test. |
| `verify`'s `disputes::a_claim_that_is_served_*` | It forged places 5 and 6, after four claims. There are now three. | It counts the places. |
| `replay_views::the_stages_of_a_takers_wait_*` | It wanted three hops for a sealed order, whose claim leaves by words after two. Queues had made up the third, and it failed at 86 ms of 90 once they were shorter. | Two hops for each of the three passes, and seven in all. |
| `http_streams::a_group_that_is_out_of_reach_*` | A bid's answer is `Completed` (D9). | Demands that, with all of it resting |
| `http_streams::thousands_of_subscribers_*` | So its account changes twice. | Demands both updates, and then still a heartbeat |
| `growing::everywhere::a_key_ends_no_offer_in_an_asset_*` | A key with both grants ended the owner's bid. It now ends only what it signed (D8). | `a_key_ends_only_offers_that_it_signed`, which has both cases |
| Python's `test_room.py`, three failed and two hung | The mock said "crowded" only in answers to posts. A bid now takes a read as well, which cleared that. A real broker says it in every answer. | The mock does too, and its wait has a limit. |
| Python's `test_own_offers.py` | It sent its taker once the own asks had left the best price. They now stay there until they close. | It waits for the maker's order to take another ask. The assertions are the same. |
| The audit's `a_long_commit_passes_over_the_offer_*` | It tests an old rule of priority, and named the newest rules. | It names rules 6. |
| The checker's `a_claim_that_is_queued_past_its_time_*` | Nothing queues. | `an_entry_that_waits_for_nothing_*`. Any `Queued` record is now a breach. |
| `an_ioc_that_failing_sweeps_starve_*_once_the_market_is_sheltered` | No shelter | Caught with no threshold |
| `sweeps_that_wait_for_each_other_*` | It forged queues. | `a_sweep_that_waits_behind_an_older_one_*` |
| `offers_at_the_best_price_that_never_trade_*` | It forged signed prices, which "entered as signed" now catches first. | Forges the entries |
| `a_late_switch_is_caught_if_history_shows_no_fence_*` | A switch no longer waits before it fires. | `a_switch_whose_stop_is_late_*` |

## Python's tests that other changes outdated

| Test | Why it failed | Now |
|---|---|---|
| `test_founded.py::test_an_edit_by_name_*` (three) | They call the internal `NamedEdits.run`, to which 9253b6a1 gave a third wanted term. The type checker does not read tests. The first guesses, 9f137385, 2bc0535f and the one book's edits, were wrong. | They pass no other changes. The assertions are the same. |
| `buyers.page`, for `test_lived.py::test_a_purchase[page-*]` and `test_seatless.py::test_an_asset_joins_*[for_tests]` | It drove the old page's controls (journal 1090). | The same steps and waits on the new page: the ask shows, 1 fills at 20, the trade is listed, and a bid at 12 is cancelled by keyboard. It now also demands the ask's exact price, and the trade's market and role. It dismisses the fill's notice, since after a slow answer the page asks before another order. |

## Tests that were right

| Test | Fault |
|---|---|
| `released::what_b46d470_stored_*` and `a_network_in_which_b46d470_*` | The audit failed an honest network from format 2. Those rules kept no serial of an offer, so it enters its book with none, and the audit expected its stamp's. The first fix was in the wrong place: offers from before an upgrade are expected by another function. |
| `growing::everywhere::every_way_of_taking_back_*` | Reducing a bid while its keeper was away cancelled it. The sender now reduces it alone. |
| Python's `test_own_offers.py` | A self-trade skipped the market's delay. |
