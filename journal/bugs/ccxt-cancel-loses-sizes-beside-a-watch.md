# Beside `watch_orders`, a cancel gave no symbol or sizes

**Found by** an independent test of the clients.

**How it showed.** Each cancel's `symbol`, `amount` and `filled` were `None`.

**Cause.** A cancel's answer has only lots, so it looked the order up in a table. The watch heard of the close first, and removed it.

**Fix.** A cancel or reduction takes the order's terms before it is sent.

**Test.** `test_a_cancel_has_its_sizes_though_a_watch_hears_of_it_first`.
