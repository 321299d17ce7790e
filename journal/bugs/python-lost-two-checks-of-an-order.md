# A receipt was called missing too soon, and paged trades were not checked

**Fixed.**

**Found** by [a second reading](../1470-a-second-reading-of-the-last-changes.md#weakened-and-not-restored) of Python's move onto the Rust core.

**How it showed.** `fetch_receipt` raised `NotKept` for an order that had yet to arrive. `fetch_order_trades` gave certified trades without comparing them with the order, so two faulty members could have given a worse price.

**Cause.** The old client did both, and no test of the new one showed it.

**Fix.** The receipt is waited for while the order may still arrive. Each trade must fit the signed order's market, side, price and size, or the call raises `Conflict`.

**Cost.** One more read for a receipt.

**Tests.** Python's `test_the_receipt_of_an_order_that_has_yet_to_arrive_is_waited_for`, which replaces one that expected `NotKept`. `trades_must_keep_to_their_orders_side_price_and_size` in `calls` tests the comparison alone; no test forges a group's history for it.
