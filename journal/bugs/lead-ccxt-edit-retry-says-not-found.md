# A repeated CCXT edit by name said that the order was not found

**Found by** an independent test of the clients (`lead-ccxt-edit-retry-says-not-found`).

**How it showed.** The answer to `edit_order_with_client_order_id` was lost. The same call again raised `OrderNotFound`, as if the order had filled, while the replacement rested under no client id. A bot that then quoted anew had two orders.

**Cause.** The name only found the old order, so the edit had no id to be recognised by.

**Fix.** `ccxt/named_edits.py` gives such an edit the client id `edit of ID`, from the old order's id. If no open order has the name, an order that has already expired asks the ledger which action holds it, and a second asks whether
that one was edited. If so, the edit is signed again and gets its first answer. That works from a restarted program too. An edit with other terms still gets `OrderNotFound`, which now names the replacement.

An id made from the name and the terms was rejected: a name may be used again after a day, while the first replacement still holds that id.

**Cost.** An edit of a name that is not open takes up to two refused orders and another read. In a crowded group the edit's client id takes a bond, unless it has `firstTried`.

**Test.** `clients/python/tests/test_ccxt_edit_retry.py`.
