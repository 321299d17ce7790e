# Python listed no trades of an open order

**Fixed.** Found by a tester, on real peers, with `door8-python-lists-no-trades-of-an-open-order`.

**How it showed.** `fetch_order` showed an offer with 0.4 filled, and `fetch_order_trades` of it gave nothing.

**Cause.** An open order is read without its trades, and only one with `totals` was looked up in history.

**Fix.** History is read for any order that is open, or whose trades do not add up to what it has filled.

**Cost.** A walk through history, which raises `NotKept` for an order that is older than that.

**Test.** `test_an_open_order_lists_the_trades_that_came_after_its_answer`.
