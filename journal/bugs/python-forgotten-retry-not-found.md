# Python calls a forgotten retry not found

**It is open, and has no test.** It was found by reading, while the case of a retry that the group remembers was fixed.

**How it shows.** An order runs, and a retry under its client id is answered as a `Duplicate`. Once the group has forgotten the retry, `fetch_order` on the retry's id raises `OrderNotFound`, unless this very client still waits for its outcome.
No order has that id, but a program that lost the answer may take it that nothing ran. A new order under the same client id is still refused as a duplicate, and `fetch_order_by_client_id` finds the first.

**Cause.** The retry is in no account's history, so only whoever holds its request knows its client id.
