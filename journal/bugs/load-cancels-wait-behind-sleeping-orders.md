# A cancel's second copy waited 13 s behind refused orders

**Found by** an independent test of the fixes to overload (`load-cancels-wait-behind-sleeping-orders`). No release had it.

**How it showed.** One key was over its rate, and the Rust client's broker was paused. Another key's cancels that needed a second copy took 13.2 s, on a network that was idle by then.

**Cause.** After an overload, copies [go through a window](kb13-overload.md). An order whose copy was refused sleeps until its admit-by time, and kept its place there. Eight of those filled it.

**Fix.** An order gives up its place when it goes to sleep. Cancels and their like count only one another, as in Python.

**Cost.** Up to twice as many copies are under way.

**Test.** `client` `orders_that_sleep_until_their_admit_by_time_keep_no_cancel_from_being_sent_again`.
