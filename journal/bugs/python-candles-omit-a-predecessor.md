# Python's candles by name began at the last relisting

**Found by** an independent test of the clients, as a lead.

**How it showed.** After a relisting, `fetch_ohlcv` left out trades that `fetch_trades` gave for the same name and time, also within the candle of the relisting.

**Cause.** It read only the market that has the name now.

**Fix.** It joins the candles of each market that has had it. CCXT's do too. Over HTTP a name still means the present market, and `id:NUMBER` an older one.

**Cost.** One more read for each predecessor, unless the latest candles are enough.

**Test.** `test_candles_by_name_have_the_trades_of_each_market_that_had_it`.

**A bug of this fix.** An independent test pruned a successor's first trade while its predecessor's was still served. Candles of 1 s then had a gap, with no sign of it. `_of_one` did not say that built candles end at pruned history. It does now, and the list ends there. The same test shows it.
