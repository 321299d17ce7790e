# A FIX reduction was rejected, and the order traded on at its old size

**Found by** an independent test of the gateway. A table of the ways of taking back against the states of an order showed two more cases.

**How it showed.** An offer of 10 had filled 5 when it was lowered to 4. That was rejected, and the other 5 traded. The same came of a new price with such a size, and of a reduction of an order that still waited in the ledger.

**Cause.** A size that fills had used up was signed as a replacement, which the ledger refuses with no effect. A reduction that finds no offer yet is refused too.

**Fix.** A size that is used up is signed as a reduction, which then cancels. If the ledger refuses a change as already filled, or finds nothing to reduce, the gateway cancels the order, and [answers the change](fix-rejected-replacement-ends-its-order.md) only when that has ended.

**Cost.** A reduction of an order that waits for funds cancels it.

**Test.** `a_new_size_that_fills_have_used_up_takes_the_order_off_the_book` and `a_reduction_that_finds_no_offer_yet_cancels_the_order`. An older test on real peers had expected the order to trade on.
