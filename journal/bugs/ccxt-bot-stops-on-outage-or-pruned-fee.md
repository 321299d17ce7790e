# The example CCXT bot stopped in an outage, and at a pruned fee

**Found by** reading the example.

**How it showed.** Started while its brokers were out of reach, `ccxt_bot.py` exited. So it did at every start once it had missed a purchase whose quote asset's history was pruned.

**Cause.** Only its loop of quotes caught `NetworkError`. And it subtracted each fee, though that of such a purchase is `None`.

**Fix.** Its check of the books is inside the loop, and is repeated until it has run. An unknown fee is not booked; if there was one, that check shows it.

**Test.** `test_ccxt.py` `test_a_stock_bot_that_starts_in_an_outage_waits_for_its_end` and `test_a_stock_bot_books_a_purchase_whose_fee_is_pruned`.
