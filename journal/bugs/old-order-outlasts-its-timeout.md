# A read of an old order outlasted its timeout

**Partly fixed:** an old id that placed no order still takes the whole walk, and so does a sweep that others paid for.

**Found by** a tester, who kept no script.

**How it showed.** Python's `fetch_order`, of an order that was 26 minutes old, took 14.5 s with `timeout=3`.

**Cause.** It walked back through all that the account had done since, 64 commits at a time.

**Fix.** After one page it [goes by the index of the order's own records](../1801-an-old-order-by-its-own-records.md).

**Cost.** A read, a search and one fetch for each commit that touched the order.

**Test.** Python's `test_old_orders_are_read_by_their_own_records`. What is left has none.
