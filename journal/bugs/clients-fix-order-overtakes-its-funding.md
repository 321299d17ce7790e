# A FIX order overtook one that only looked short

**Found by** an independent test of the clients (`clients-fix-order-overtakes-its-funding`). No release had it.

**How it showed.** A session sold, bought with the proceeds, and sold what it had bought. In half the rounds the third order ran before the second, and was rejected for want of funds.

**Cause.** An order that looked short, and had nothing to wait for, [counted as changing nothing](load-fix-buy-overtakes-sale-after-a-cancel.md). But a step ends at its answer, and the free balance comes later, from history.

**Fix.** What an order may bring in always counts. What it may give back counts too, unless its group has refused an order for want of funds since anything could have brought some.

**Cost.** Of a run of orders that are really short, the first goes alone. Buys and sells that are all short, and alternate, go one at a time.

**Test.** `fix` `a_bid_that_only_looks_short_is_overtaken_by_nothing_that_it_may_fund`. `bids_that_are_all_short_share_a_request_once_one_has_been_refused` replaces a test that asserted the wrong guess.
