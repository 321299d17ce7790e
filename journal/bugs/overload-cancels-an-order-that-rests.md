# A client cancelled an order that had come to rest in an overload

**Found by** reading [entry 410](../410-barring-every-order.md).

**How it showed.** Brokers said that they were overloaded, but one had passed the order on. The Rust or Python client or the FIX gateway then cancelled it unasked. If it was a replacement, its maker had neither quote.

**Cause.** The only way to make a refusal certain at once was a cancel, which bars an order that has yet to arrive, and closes one that has.

**Fix.** The clients send a *bar*, which does only the first (O17). Their code for showing an order as its cancel had left it is gone.

**Considered.** A new action. A group of format 5 could not decode it during an upgrade, and would drop the cancels in the same request. A bar is written as a reduction that was always refused, so such a group just refuses it.
At first any reduction to the largest size was a bar, but that changed the answer to one that a user may send.

**Cost.** In a group that has yet to upgrade, such an order's refusal is certain only after 15 s.

**Test.** `one_that_came_to_rest_all_the_same_is_soon_answered_and_stays`, `a_bar_stops_an_order_on_its_way_and_leaves_one_that_has_come`, and Python's `test_an_order_that_is_turned_away_is_barred_unless_it_has_come_to_rest` on real peers.
