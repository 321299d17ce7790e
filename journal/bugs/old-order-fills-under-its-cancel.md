# A watch calls a wholly filled order canceled

**Fixed.**

**Found by** a test that timed out now and then.

**How it showed.** `test_a_watch_tells_how_orders_end_whose_receipts_are_pruned` waited for a fifth update. 120 runs on two starved cores passed. With 150 ms between the groups it failed each time, and its four updates included an order that was `canceled` with all of its size filled.

**Cause.** A taker has its answer one hop before the maker's group settles. A cancel in that hop waits for the fill, and both take effect in one commit. The test took them for two. Such a cancel leaves a `Closed` record even if nothing is released, and for an order whose receipt is pruned Python took any such record for a cancel.

**Fix.** Such an order is `closed` if all of it has filled, as one with a receipt is. The two tests now wait for the maker's balance before they cancel, and assert what they did before.

**Test.** `test_an_old_order_that_fills_wholly_under_its_cancel_is_not_called_canceled`.
