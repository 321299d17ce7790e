# With `seal=True`, Python's broker learned whose orders they were

**Fixed.**

**Found by** [an earlier tester's script](../1450-the-earlier-testers-scripts.md#for-python-on-the-core), `record-python-seal-shows-key`.

**How it showed.** After each sealed order that traded, the client fetched a record with a pass, which has its key in the clear. The broker then knew whose that order was, and every later one in the session.

**Cause.** Python gives an order's `timestamp` as the time of its receipt. When the client moved onto the Rust core, it began to read that receipt, which is private.

**Fix.** Only the commit's header is needed. The client now fetches that commit's public part, with no pass, whether or not it seals. Skipping the read under `seal` would have made the timestamp depend on an option.

**Cost.** None. A program that also reads its balances or orders through that broker still shows it its key.

**Test.** Python's `test_nor_after_its_orders_have_traded`.
