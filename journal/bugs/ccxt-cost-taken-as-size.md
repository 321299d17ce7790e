# CCXT took a cost for a size, and ignored other settings

**Found by** an independent test of the clients, and then a comparison with CCXT 4.6.0's source.

**How it showed.** With `createMarketBuyOrderRequiresPrice = False`, an order to spend 120 EUR bought 120 BTC. Also ignored were `recvWindow`, `account` or `fee` given beside the options, `commonCurrencies`, the parameters of `fetch_markets`, `expiresAt: None` in an edit, and `postOnly: False` beside `PO`. CCXT's own `fee_to_precision(1.2)` gave 0, and its `fetch_l2_order_book` failed with `number = str`.

**Cause.** Two options were listed as harmless, and were not. Outside `options`, only a list of known settings was refused, while CCXT makes an attribute of any key.

**Fix.** The constructor takes only the keys that are honoured. The attributes that nothing reads must stay as they were made. `expiresAt: None` removes the expiry, the two helpers are ours, and the rest is refused.

**Cost.** A program that passes `recvWindow`, or keys of its own, must leave them out.

**Test.** `test_ccxt_settings.py` finds the options in the installed library's source and tries each, and gives every call a parameter that it does not know.
