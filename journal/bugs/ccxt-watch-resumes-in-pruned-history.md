# After one error, a CCXT watch of trades failed for good

**Fixed.**

**Found by** an independent test of the clients.

**How it showed.** The last trade that a watch had given became older than kept history. Its broker restarted, and every later call raised.

**Cause.** The watch started again from its last trade, though it had since followed many changes that had none.

**Fix.** The stream tells the watch each place that it has passed, and the watch goes on from there.

**Test.** `test_a_watch_goes_on_from_where_it_got_to_and_not_from_its_last_trade`.
