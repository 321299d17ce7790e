# A sweep that had filled was not found by its client id

**Found by** an independent tester, on real peers with no fault.

**How it showed.** A sweep under a client id filled in BTC/EUR and BTC/USD. `fetch_order_by_client_id(name, "BTC/USD")` raised `OrderNotFound`, which says that it is safe to sign anew.

**Cause.** Given a symbol, Python and CCXT asked only that market's two groups. A sweep's client id is held by its home, which may be neither.

**Fix.** If those two have no such order, every other group is asked. So "not found" now needs all groups' word, and is `Unavailable` while one is out of reach. An order that exists in the market's groups is found as quickly as before. No other client looks up an ended order by name.

**Test.** Python `test_finding.py`.
