# A post-only offer that would have taken was closed as a self-trade

**Found by** the simulator, at seed 41014815, in 20,000 fresh ones: "no answer says that it cancelled" the offer.

**How it showed.** A post-only bid at 100 proved to cross another trader's older ask, and was rightly closed. But its cause was `self_trade`, in place of `would_take`. Its owner had an ask at 102 in the same match.

**Cause.** Offers that give way to a match [now close when it settles](../../docs/protocol/orders.md), and their cause is worked out again then. That took any newer order of the same owner for the reason, whether or not it crossed.

**Fix.** The order must also cross the offer.

**Cost.** None.

**Test.** `market` `a_post_only_offer_is_no_self_trade_for_an_own_order_that_does_not_cross_it`. Its first form passed without the fix, since the home had heard of no price that put both asks in one match.
