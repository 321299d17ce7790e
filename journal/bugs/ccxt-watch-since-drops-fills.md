# `watch_orders(since=…)` dropped the ends of older orders

**Found by** an independent test of the clients.

**How it showed.** Two offers filled or were cancelled after `since`, and the watch showed neither.

**Cause.** Updates were filtered by the time at which their order was placed.

**Fix.** They are filtered by the time of the update, and only by the `since` that began the watch, as trades are.

**Test.** `test_a_watch_since_some_time_shows_the_end_of_an_older_order`.
