# A repeated CCXT edit by name says that the order is not found

**It is open.**

**Found by** an independent test of the clients (`lead-ccxt-edit-retry-says-not-found`).

**How it shows.** The answer to `edit_order_with_client_order_id` is lost. The same call again raises `OrderNotFound`, as if the order had filled, while the replacement rests under no client id. A bot that then quotes anew has two orders. An edit by id, with a `clientOrderId` of its own, can be repeated.

**Cause.** `edit_order` in `ccxt/calls.py` uses the name only to find the old order, so the edit has no id to be recognised by.

**A way to fix it.** Give such an edit a client id derived from the name and the new terms, and look for that id before raising `OrderNotFound`. Not tried yet.

**Test.** `clients/python/tests/test_ccxt_edit_retry.py` `test_an_edit_by_name_that_is_repeated_gives_the_replacement`, which is expected to fail.
