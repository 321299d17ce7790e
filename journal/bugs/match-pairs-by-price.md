# A match paired offers by price, whichever came first

**Found by** the ledger's search for an instant exchange that explains a race.

**How it showed.** Two bids came to rest across an ask that their group had not heard of. The later, higher one had the ask.

**Cause.** A match walked both halves best first.

**Fix.** It takes them in order of escrow. [601](../601-pairing-by-escrow.md) has the choices.

**Tests.** In `market`: `turns::a_match_gives_an_offer_to_the_first_order_that_crossed_it`.

**Left.** Expected to fail: `turns::known_issue_a_match_has_only_the_homes_best_64_offers` and `instant::known_issue_a_claim_takes_an_order_that_has_rested_across_an_unheard_one`. 601 says why.

**Tried.** [762](../762-waits-that-were-tried.md) has wider matches.

**In format 7** ([1000](../1000-one-matching.md)) the limit of 64 is gone, and with no fault no orders miss each other. But a bid that was answered in a cut reaches its book only after the healing, and takes the best ask that it then finds. Format 6 gave it the first that had crossed it. That is open. Tests in `market`: `turns::a_match_gives_an_offer_to_the_first_order_that_crossed_it`, `turns::known_issue_a_bid_from_a_cut_takes_the_best_ask_and_not_the_first_that_crossed_it`.

**Since [1012](../1012-hidden-lots-and-crosses.md)** that is so only if the keeper has not noticed the cut. Otherwise orders cross by their dates.

**Since [1200](../1200-one-rule-for-crosses.md)** a bid that comes 2 s late shows the keeper the cut, so it crosses by its date too. The expected failure had a cut of 120 ms, in which the bid had no answer. An instant exchange may run such a bid after both asks, so that was no fault, and the test that replaces it waits until the bid is saved: `turns::a_bid_that_was_saved_in_a_cut_which_*`.
