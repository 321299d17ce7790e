# Python's stop of a symbol left the successor's offers open

**Fixed.**

**Found by** an independent test of the clients, on real peers.

**How it showed.** After a relisting, `cancel_all_orders(symbol)` raised and cancelled nothing: if another call learnt of the successor meanwhile, if the market's other group was down, or with no lease.

**Cause.** A call was repeated only if its own look-up brought news. One group's failure hid the other's `market_delisted`. And with no lease that refusal cannot be believed.

**Fix.** Any call is repeated if the client has learnt something since it began. A stop follows its symbol in each group by itself. If it has no answer in 1.5 s, it also goes to the markets of that name that a broker tells of.

**Cost.** A stop's error names one asset, though both may have failed.

**Test.** `test_a_stop_follows_its_symbol_to_the_successor`.
