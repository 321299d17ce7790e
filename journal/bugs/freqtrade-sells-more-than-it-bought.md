# Freqtrade bought 0.1 BTC and sold 0.16

**Found by** an independent test with the real Freqtrade.

**How it showed.** Its market sale filled 0.06. It then sold the whole position again, out of the owner's other coins.

**Cause.** Freqtrade books a sale that has already ended only if it is `closed` or `expired`. Ours was `canceled`.

**Fix.** [Under Freqtrade](../541-what-freqtrade-takes-for-granted.md), an order that ends on arrival with no cancel is `expired`, in every call.

**Test.** `test_for_freqtrade_a_market_order_that_fills_in_part_has_expired`. The real program now sells 0.1.
