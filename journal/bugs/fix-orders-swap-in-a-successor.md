# A session's first two orders in a successor ran in reverse

**Found by** an independent test of the clients.

**How it showed.** After a relisting, a sale and then a purchase at one price left the desk with the sale, in 20 of 20 rounds.

**Cause.** Orders that cross wait for each other. That was judged by market id and ticks, and orders move to a successor one by one.

**Fix.** Turns go [by the two assets and the price in atoms](../700-one-symbol-for-two-markets.md).

**Cost.** Two markets of the same base and quote with different names wait for each other as one would.

**Test.** `orders_that_cross_keep_their_turns_while_they_move_one_by_one`.
