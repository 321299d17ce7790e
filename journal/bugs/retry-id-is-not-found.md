# `fetch_order` denied an order whose first try had run

**Found by** an independent tester's reading of the code, and then shown on real peers.

**How it showed.** A retry under a client id has an id of its own, which `OutcomeUnknown` gives. Python's and CCXT's `fetch_order` raised `OrderNotFound` for that id while the first try's order was open. That invites a second order.

**Cause.** It looked only for a receipt under that id, and a retry gets a `Duplicate` record instead.

**Fix.** Before it says no, it reads the action's answer, and follows a `Duplicate` of the same action. If the group has forgotten the retry or never had it, a client that still waits for its outcome asks who holds the client id.

**What is left.** Another client, or the same program after a restart, cannot tie a forgotten retry to its client id. It [gets `OrderForgotten`](python-forgotten-retry-not-found.md), and must use `fetch_order_by_client_id`.

**Test.** Python `test_last_resorts.py`.
