# A watched ticker took an older trade for the last

**Found by** reading. It was not shown on real peers.

**Cause.** A group's ticker goes by the times of trades. CCXT's `watch_ticker` went by the order in which they settled, and even put a trade over a later read.

**Fix.** It passes over a trade that is older than one it has seen, or that a read already has. If the newer trade came before the watch began, the next read mends the price within about a second.

**Test.** `clients/python/tests/test_tickers.py`.
