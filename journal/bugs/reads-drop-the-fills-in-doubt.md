# Six reads dropped the fills in doubt on their way to the caller

**Fixed.** Found by a tester, on real peers, with `door8-read-by-client-id-hides-fill-in-doubt` and `door8-python-lists-no-open-order-beside-a-fill-in-doubt` and `door8-watched-balance-hides-fill-in-doubt`.

**How it showed.** A taker had its certificate, and the groups were parted before the maker's had heard. A read by client id said that the offer was open with nothing in doubt. After a cancel-all, the list of open orders was empty, and the offer's fate was not in doubt. A watched balance was `consistent`. The maker took itself for out of the market, and had sold 0.9. Reading the other calls found the same in `fetchOpenOrdersById`, `fetchOrderTrades`, the watches of orders and accounts, and `fetchStatement`, whose file alone had the fills.

**Cause.** The ledger named the fill in each answer. The clients' functions took it as an option, or had no field for it.

**Fix.** [1600](../1600-where-a-read-names-its-doubts.md). Nothing shows an open order or a balance without the doubts of its read.

**Cost.** While a fill is in doubt, a read of one open order that finds none also walks the account's history, and `fetchOrderTrades` of an open order fails. A watched balance comes once more when its doubts change.

**Test.** `clients/python/tests/test_doubts.py`.
