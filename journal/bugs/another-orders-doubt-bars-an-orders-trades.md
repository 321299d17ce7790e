# Another order's fill in doubt bars a read of an order's trades

**Open.** It came with [the naming of fills in doubt](reads-drop-the-fills-in-doubt.md). A tester found it with `reach8-another-markets-doubt-bars-an-orders-trades`.

**How it showed.** A maker's ask in BTC/EUR had a fill in doubt. Until the healing, `fetch_order_trades` of its ask in BTC/USD raised `Unavailable`, and said that this order might have traded in that fill.

**Cause.** It fails on the doubts of the account's balance, and not on those of the order, which a read of its fate would name. No fix was tried.

**Test.** Python's `known_issue_it_bars_no_read_of_another_orders_trades`.
