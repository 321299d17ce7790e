# An order that trades in a cut leaves the own offer that it passed

**Fixed.** [A second reading](../1101-a-second-reading-of-the-cutover.md#not-acceptable) found it behind an excuse in a test. The groups are parted just after the order's fill has opened. The order trades, and its answer does not list that offer. [Another bug](passed-ask-comes-back-in-a-cut.md) has the case in which it does.

**Cause.** The panel brings the sender the keeper's grant, but not its word that the ask was passed. So the answer lists no offer, and none ends. It says nothing false.

**Tried.** [A patch](../trials/no-claim-past-an-own-ask.patch) has the keeper refuse the claim of a bid that passes an own ask, and open a fill of its own. The sender must grant that, and so has heard. The test below then passes. But each such bid takes five commits for three, with no fault: in [1400](../1400-waiting-for-a-holder.md#what-it-costs)'s model a taker's p99 went from 362 to 398 ms at 10,000 actions a second, and from 411 to 429 at 40,000. It does nothing for sweeps, and three of the 136 other tests that were run failed, which was not traced. Ending the ask on the late word instead would end an offer that the answer leaves out (O10).

**Test.** `an_order_that_trades_in_a_cut_leaves_the_own_offer_that_it_passed` in `market` is expected to fail.

## In format 8

No order passes such an offer, since [a self-trade now ends the newer order](../1511-a-self-trade-ends-the-newer-order.md). The test above is replaced by `no_cut_lets_an_order_trade_past_its_owners_offer_or_end_it`.
