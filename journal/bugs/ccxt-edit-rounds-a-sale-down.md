# CCXT rounded a sale's new price down

**Fixed.** Found by a tester, on real peers, with `door8-ccxt-edit-rounds-a-sale-down`.

**How it showed.** `edit_order` with no side, and a price of 60,009, signed a sale at 60,000.

**Cause.** It rounded up only if the call said `sell`.

**Fix.** With no side, it takes the order's own.

**Cost.** One more read, if the side is missing and the price is between steps.

**Test.** `test_an_edit_with_no_side_rounds_by_its_orders`.
