# A CCXT market order traded after its retry was refused

**Found by** an independent test of [the fix for late tries](lead-ccxt-rejected-retry-then-trades.md) (`ccxt-market-retry-refused-then-first-try-trades`).

**How it showed.** A market order was held up, and its program restarted. The retry met an empty book and raised `OrderNotFillable`. The first try then arrived and bought.

**Cause.** An empty book gives no limit, so the class sent an order that had expired, to learn whether the client id was used. The ledger does not count such an order as a try, so its refusal barred nothing.

**Fix.** That order now has a price of zero and no expiry. The ledger refuses it as `zero_amount`, and counts it as a try. An edit by name still looks for an id's holder with an expired order, since that must bar nothing.

**Not chosen.** An order that replaces one which cannot exist is also sure to be refused. But a replacement is sent apart from takers, so it would split a batch.

**Cost.** The group remembers the refusal for about five minutes, like any other.

**Test.** `test_refused_retry.py` `test_a_market_order_never_trades_once_its_retry_has_met_an_empty_book`.
