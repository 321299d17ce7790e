# Another order's fill in doubt barred a read of an order's trades

**Fixed.**

**Found by** a tester, with `reach8-another-markets-doubt-bars-an-orders-trades`.

**How it showed.** A maker's ask in BTC/EUR had a fill in doubt. Until the healing, `fetch_order_trades` of its ask in BTC/USD raised `Unavailable`, and blamed that fill.

**Cause.** It went by the doubts of the account's balance.

**Fix.** An open order has none if its group certifies that no fill holds any of it, and that it has filled just what history shows.

**Cost.** One more read, while the account has a fill in doubt.

**Test.** Python's `test_it_bars_no_read_of_another_orders_trades`.
