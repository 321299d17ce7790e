# A failing sweep of a third home costs a seller its trade

**Open.** The keeper hears of the sweep's end well before the sender, and picks lots that the sender has still pledged to it. [Entry 980](../980-what-the-one-book-still-lacks.md#open-bugs) says why a fix is dear.

**The answer is true.** The seller is refused as `contended`, which the test now demands.

**Also considered,** and not built. The sender could put off that keeper's replies until the sweep has ended there too. But it must keep them in order, so a home that is cut off from the sender would stall all of that keeper's markets for a fill's deadline, where they are now down for a round trip.

**Test.** `known_issue_a_failing_sweep_of_a_third_home_costs_a_seller_its_trade` in `market` is expected to fail.
