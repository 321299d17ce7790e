# A new order passed a resting one that crossed

**Found by** reading the code (KB11), and shown by an independent test of clients' records (`record-kb11-new-order-passes-resting`).

**How it showed.** A bid at 60,010 rested in the group that is not the market's home, across an ask. A later ioc at 60,000 got that ask.

**Cause.** Only the home's own orders let a match go first. The other group's best price went out at the end of its commit, behind the claim, and the home looked for a cross only at the end of its own.

**Fix.** `Rule::OlderFirst`. The other group sends a better price ahead of a book claim, and the home opens a match that is due before it serves one.
A home that could not reach the other group also paused for up to 2 s, so the first claims after a partition passed the offers that had crossed during it. It now looks again before each claim.
While offers still cross, as when there are more than the 64 that a match holds, [a new claim waits](ledger-new-order-passes-cross-after-partition.md).
A home that gives up an offer's claim or a match for lateness also gives up its later book claims in that market. Those had more time left, and took the offer's trade when the stream came back.

**Cost.** An ioc may find the offers held by that match. A cut or stall of 2 s aborts more takers: all that are behind such a claim, and not only those whose own time is up.

**Test.** `market` `matching::a_new_order_in_the_other_group_does_not_pass_a_resting_one_that_crosses`, `no_new_order_passes_offers_that_came_to_cross_during_a_partition`, `no_new_order_passes_resting_ones_that_take_several_matches`
and `no_order_that_was_sent_during_a_partition_passes_an_offer_whose_claim_ran_out_of_time`.

**Four cases outlived that fix.** A new order still passed a cross that outlasted its wait, one whose price a partition had lost, an offer that a doomed fill held, and an order between two of its fills.
Waiting for longer would have let a maker cancel meanwhile. Since format 5 the ends of offers wait behind the claims, so a claim [waits until it is refused](../240-one-line-for-each-market.md) (C11, M6).

**Test.** `matching::no_new_order_passes_a_cross_that_outlasts_half_the_delay`, `no_new_order_takes_a_bid_whose_price_was_lost_just_before_a_partition_healed`, `no_new_order_passes_an_offer_that_a_doomed_fill_still_holds`,
and `priority::an_order_keeps_its_place_between_its_fills`.
