# One bad id in CCXT's `cancel_orders` left every other order open

**Found by** an independent test of the clients (`ccxt-cancel-orders-one-bad-id-cancels-none`).

**How it showed.** A bot passed on the ids that `create_orders` gave, among them the `None` of a rejected order. The call raised `TypeError` and cancelled nothing. A mistyped id raised `BadRequest`, and also cancelled nothing.

**Cause.** The whole list went to the client's own batch, which sends nothing if any argument is wrong. `Id.parse` took its argument for a string.

**Fix.** Each id is checked alone, and so is a `None` among `clientOrderIds`. The rest are cancelled, and the call then raises for the bad ones. An id of another type is a `BadRequest` in every call.

**Test.** `test_ccxt_orders.py` `test_a_bad_id_stops_no_other_cancel`.
