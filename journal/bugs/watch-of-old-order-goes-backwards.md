# A watch showed an old order's fills going down

**Fixed.**

**Found by** an independent test of the clients.

**How it showed.** An order that was older than kept history got eight fills of 0.1 while the watch's reader was busy. `watch_orders` gave `filled` as 0.8 five times, and after a cancel as 0.6, 0.7 and 0.8.

**Cause.** While such an order was open, each update had its present state. Once it had ended, each had the state at its change. Later reductions also showed early.

**Fix.** Each update has the state at its change. The client counts back once, from a read or from the order's end, and adds each trade from there.

**Test.** `test_a_watch_that_is_behind_tells_an_old_order_as_it_was`.
