# A watch of orders died when an old order ended

**Found by** an independent test of the clients (`clients-watch-orders-dies-when-old-order-ends`).

**How it showed.** A cancel-all ended five new orders and one that was older than kept history. Python's `watch_orders` raised `NotKept`, and told none of the six ends.

**Cause.** An ended order's terms came only from its receipt, and the error came in the middle of a commit.

**Fix.** The watch first reads the open orders (`old_orders.py`). What such an order has filled at any commit follows from its `Closed` record, or else its whole size, less its later trades.
One that ends before that read still raises, after the commit's other orders have been told. The Rust client and HTTP stream records, and need no receipt.

**No fix for the rest.** An `Order` has a market, a side and a price, and nothing that is kept gives those for such an order. `Closed` and `Gone` have only its id and sizes, the tape lists only orders that were claimed, and a book's delta sums all of a commit's changes.
Remembering what this client has read would not help a program that has just started, which is when a watch begins. Passing over the order would turn an error into a silent gap. A new watch, and then `fetch_open_orders`, gives the true state.

**Cost.** A watch starts with one more read for each thousand open orders, and holds them until they end.

**Test.** `test_a_watch_tells_how_orders_end_whose_receipts_are_pruned`. What is left has the expected failure `test_a_watch_tells_the_end_of_an_old_order_that_its_first_read_missed`. Both are in `clients/python/tests/test_pruned.py`.
