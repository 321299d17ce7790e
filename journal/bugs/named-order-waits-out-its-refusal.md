# A resting order with a client id learnt its refusal only after 15 s

**Fixed in the Rust and Python clients, and so for FIX.**

**Found by** reading [entry 410](../410-barring-every-order.md).

**How it showed.** Brokers turned the order away in an overload. Whether it had run was known only at its admit-by time.

**Cause.** Clients once ended that doubt with a cancel, and spared such an order, since its repeat would not have shown the cancel. [A bar](overload-cancels-an-order-that-rests.md) cancels nothing, but the exception stayed.

**Fix.** The exception is deleted.

**Cost.** One bar for each such order, in place of a read of its fate.

**What is left.** The HTTP API holds no keys, so its callers sign the bar themselves. The page does not, and shows such an order as unknown until its time is over.

**Test.** `client` `an_order_that_can_rest_is_as_soon_certain_never_to_run`, and Python's `test_an_order_that_is_turned_away_is_barred_unless_it_has_come_to_rest`.
