# With `number = Decimal`, an order's cost was inexact

**Found by** an independent test of the clients.

**How it showed.** 180.02 EUR was shown as 180.019999999999999999998.

**Cause.** CCXT's helper multiplies a rounded average by the size.

**Fix.** The cost is the sum of the trades' own, and is in `info` too.

**Test.** `test_an_orders_cost_is_what_its_trades_cost`.
