# A failing sweep of a third home costs a seller its trade

**Open.** The keeper hears of the sweep's end well before the sender, and picks lots that the sender has still pledged to it. [Entry 980](../980-what-the-one-book-still-lacks.md#open-bugs) says why a fix is dear.

**Test.** `known_issue_a_failing_sweep_of_a_third_home_costs_a_seller_its_trade` in `market` is expected to fail.
