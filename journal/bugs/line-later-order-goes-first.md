# A later order went before a claim that waited

**Fixed.**

**How it showed.** With no fault, the claim that waited got a worse price or less.

| What went first | Cause | Fix | Test in `market` `overtaking` |
|---|---|---|---|
| An order that came to rest across the book unawares | A match never waits. | It leaves such an order out (M2). | `no_match_goes_before_a_claim_that_waits`, `a_match_leaves_out_an_order_that_is_later_than_a_claim_which_waits_for_it` |
| A sweep that several groups grant, in a sheltered market | It holds offers elsewhere, so it did not wait. | It waits if a waiter could take its offers (C7). | `no_sweep_of_several_groups_goes_before_a_claim_that_waits_for_ties` |
| A claim in another market of a sweep that waits | A sweep stood in one line. | It stands in all (C1). | `no_claim_goes_before_a_sweep_that_waits_in_another_line` |
| A replacement, after a cut of over a second | A match heeded a claim for only 1 s. | It does for all the claim's time, where there can be no ring (M2). | `a_match_heeds_a_claim_for_as_long_as_that_can_wait` |

**Left.** In a ring the later order must go first. [415](../415-how-long-a-match-heeds-a-claim.md) has the proof, and the cases that are taken for a ring and have none.
A new order claims behind the waiter (M9), so as a rule only a replacement gets past. With a fence, which [every market now has](../600-every-market-is-fenced.md), that ring cannot form (`no_replacement_is_matched_before_a_claim_that_its_fence_follows`). A sweep is heeded like any claim (`turns::no_replacement_is_matched_before_a_sweep_of_several_groups`).
A ring through a kept place stood for over a second. A new order now claims behind a place, and none of 10,000 races stalls (`instant::no_new_order_rests_unasked_beside_a_place_and_so_closes_a_ring`). Heeding every order for 3.5 s was tried again, and had a line refused in 2 of 6,000 small races, where none is now. Without a fence,
`a_ring_through_a_match_ends_with_the_trades_of_the_only_order_that_fits` holds the ledger to the proof's order.

**In format 7** ([1000](../1000-one-matching.md)) it is fixed, since there are no lines to wait for each other. Test in `market`: `overtaking::no_replacement_goes_before_an_ioc_on_slow_links_with_no_delay`.
