# An order that trades in a cut leaves the own offer that it passed

**Open.** [A second reading](../1101-a-second-reading-of-the-cutover.md#not-acceptable) found it behind an excuse in a test. The groups are parted just after the order's fill has opened. The order trades, and its answer does not list that offer. [Another bug](passed-ask-comes-back-in-a-cut.md) has the case in which it does.

**Test.** `known_issue_an_order_that_trades_in_a_cut_leaves_the_own_offer_that_it_passed` in `market` is expected to fail.
