# A later sweep took lots that a waiting order needed

**Fixed.** It came with [the line](../1510-one-line-for-each-book.md). A tester found it with `record9-later-sweep-takes-a-waiting-orders-lots`. It needs no fault.

**How it showed.** An ioc waited behind a sweep, which waited for another's picks. The ioc got 1 of its 3 lots, and a sweep that was sent 100 ms later got the other 2.

**Cause.** A waiting sweep marked what it would get if the picks ahead of it came back. When they settled, it took lots that it had not marked, from those behind it.

**Fix.** A sweep of one book marks both. A sweep of several goes to the back of the line if it needs an offer that it had not marked.

**Tried.** To have every sweep mark both. Sweeps that were built to fail then pushed the waiting orders' marks over a whole side, and no rival won in `one_rival_wins_on_slow_links_beside_waiters_that_could_take_its_offers`.

**Tests.** `no_later_sweep_takes_what_an_order_needs_behind_a_waiting_sweep` and `a_sweep_of_several_books_gives_up_its_place_for_lots_that_it_had_not_marked`, in `book`.
