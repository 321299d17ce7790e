# A watch of orders died when an old order ended

**Found by** an independent test of the clients (`clients-watch-orders-dies-when-old-order-ends`).

**How it showed.** A cancel-all ended five new orders and one that was older than kept history. Python's `watch_orders` raised `NotKept`, and told none of the six ends.

**Cause.** An ended order's terms came only from its receipt, and the error came in the middle of a commit.

**Fix.** The watch first reads the open orders (`old_orders.py`). What such an order has filled at any commit follows from its `Closed` record, or else its whole size, less its later trades.
One that ends before that read is told as a `BareOrder`, with its id and status. The Rust client and HTTP stream records, and need no receipt.

Nothing kept gives such an order's price or size. `Closed` and `Gone` have only its id and lots, the tape lists only orders that were claimed, and a book's delta sums all of a commit's changes.
Remembering what this client has read would not help a program that has just started, which is when a watch begins. Passing over the order would turn an error into a silent gap.

**Cost.** A watch starts with one more read for each thousand open orders, and holds them until they end. A program must expect a second type from `watch_orders`.

**Test.** `test_a_watch_tells_how_orders_end_whose_receipts_are_pruned`, `test_a_watch_tells_the_ends_of_old_orders_that_its_first_read_missed` and `test_ccxts_watch_tells_the_end_of_such_an_order`, in `clients/python/tests/test_pruned.py`.
