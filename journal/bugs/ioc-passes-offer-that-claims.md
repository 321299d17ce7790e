# An ioc passed the best offer while that traded one lot

**Found by** an independent test on real peers (`outside-ioc-passes-best-offer`). It needs no fault.

**How it showed.** From 2 to 42% of iocs paid 60,500 while over 9 BTC was offered at 60,030 or less.

**Cause.** An offer that claims, on arrival or in a match, is wholly reserved, and a book claim saw only free offers.

**Fix.** M7: the claim waits for such an offer, and for a replacement that has yet to be placed. [241](../241-offers-that-claim.md) has the choices and the cost.
Since [345](../345-the-border.md), a claim waits for a new gtc that has no answer yet only if that is large, and the claim would go over 0.1% past it.

**Test.** `market` `priority::an_offer_that_takes_one_lot_on_arrival_is_not_passed_meanwhile`, `an_offer_that_a_match_holds_for_one_lot_is_not_passed_meanwhile` and `no_order_falls_between_an_offer_and_its_replacement`.

**Tried.** [762](../762-waits-that-were-tried.md) has a wait for every such order, which has lines refused. Expected to fail: `turns::known_issue_an_ioc_passes_a_slightly_better_order_that_is_still_claiming`.

**In format 7** ([1000](../1000-one-matching.md)) it is fixed: an order rests in the step in which it takes. Test in `market`: `turns::no_ioc_passes_a_slightly_better_order_that_is_still_taking`.
