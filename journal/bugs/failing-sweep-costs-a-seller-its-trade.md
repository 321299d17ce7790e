# A failing sweep of a third home costs a seller its trade

**Open.** The keeper hears of the sweep's end well before the sender, and picks lots that the sender has still pledged to it. [Entry 980](../980-what-the-one-book-still-lacks.md#open-bugs) says why a fix is dear.

**The answer is true.** The seller is refused as `contended`, which the test now demands.

**The market no longer goes down** for that short fill ([1530](../1530-slow-is-not-out-of-reach.md)), as `lateness::a_short_fill_fails_alone` shows. Picking again for the seller was not built, since the sender would refuse that too until it has heard of the sweep's end.

**Also considered,** and not built. The sender could put off that keeper's replies until the sweep has ended there too. But it must keep them in order, so a home that is cut off from the sender would stall all of that keeper's markets for a fill's deadline.

**Test.** `known_issue_a_failing_sweep_of_a_third_home_costs_a_seller_its_trade` in `market` is expected to fail.
