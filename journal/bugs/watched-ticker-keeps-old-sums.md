# CCXT's watched ticker kept old sums

**Found by** a tester, on real peers. It needs no fault.

**How it showed.** Two trades came within a second. Until the next trade, every ticker had a last price of 61,000 above its high of 60,000, and a volume of 1 in place of 51.

**Cause.** The sums are read once a second at most. A read that this limit skipped was never made up for.

**Fix.** It is made once the second is over. Meanwhile the high and low follow the trades, as the last price does. A quiet market is read each minute, since old trades leave the 24 hours.

**The day's first trade.** The test below then failed once with no `high`, and fails so whenever it runs alone. A market with no trade in the day has no high or low for a price to join, so for up to a second its ticker had a last price and nothing else. That trade now has the sums read at once, which costs one read.

**Tests.** Python's `test_a_watched_ticker_catches_up_with_a_burst_of_trades` and `test_a_watched_ticker_has_a_high_with_the_days_first_trade`. No test waits for the read of a quiet market.
