# A CCXT order filled after its cancel by client id

**Found by** an independent test of the clients.

**How it showed.** `create_order` timed out. A cancel by `clientOrderId` said `OrderNotFound`, and the order then arrived and filled. A second order was lost for good, until `fetch_order` sent it again.

**Cause.** The cancel only read the open orders. The look-up asks by a refused order, and a refused retry sends each earlier try again to learn its end.

**Fix.** A cancel, edit or reduction by name [bars whatever is on its way](../540-taking-an-order-back-by-its-name.md), even an order that has not been signed. A question sends no try that its caller has given up, until it has barred it.

**Cost.** A cancel by a name that no open order has takes a signed request to each of the market's groups, or to every group with no symbol, and one more read.

**Test.** `test_taking_back.py` tries 13 ways of taking back against 7 states of an order.
