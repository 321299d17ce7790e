# A watch of orders fell ever further behind

**Fixed.** A tester found it on real peers, with `record10-watch-of-orders-falls-ever-further-behind`.

**How it showed.** With brokers 150 ms from the group and 20 orders a second, `watch_orders` told of a fill 20 s late, and raised nothing. Its timeout was 5 s.

**Cause.** A stream's commit has no requests, so the watch read each commit with a new order again, one in each round trip. An edit's terms, its count, and an older order's trades cost further round trips in turn. Only the stream beneath it checked that it was current.

**Fix.** The watch takes all the commits that wait, up to 64, reads them as one page, and makes the other reads side by side. It also compares the time that its own work takes with the group's time for the same commits. Once it has lost more than the client's timeout, it raises `Unavailable`, with the place to resume from.

A watch that is resumed starts far behind through no fault of its own, so a commit's age would have been the wrong measure. To put requests into the stream would have changed the wire, and what every account's watch costs.

Our first test passed with no fix. It sent only edits, whose terms come by a read that we had overlooked. It now tries each kind of read.

**Cost.** A program whose brokers cannot keep up now gets an error where it got late news. That comes only after the commits at hand have been told.

**Tests.** `test_a_distant_watch_of_orders_takes_no_round_trip_for_each` and `test_a_watch_of_orders_that_cannot_keep_up_raises`, in Python.
