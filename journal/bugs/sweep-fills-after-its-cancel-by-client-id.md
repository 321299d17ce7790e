# A sweep filled after a cancel by its client id had found none

**Fixed.**

**Found by** a tester, with `record8-sweep-runs-after-cancel-by-client-id`.

**How it showed.** The cancel named one of the sweep's markets, and was told that no such order was open or could run. The sweep then filled.

**Cause.** The client asked only that market's two groups, but a sweep's id is held by its home. And the ledger compared the market with a waiting sweep's first leg alone.

**Fix.** If neither group has the order, the client asks every other. Format 8's ledger compares every leg.

**Cost.** A cancel by client id that finds nothing takes an action in each group, and has no certain answer while any group is down. It also bars a try under that id that is on its way to another asset. A cancel that finds its order costs no more.

**Tests.** `a_sweep_that_waits_for_funds_is_cancelled_by_any_of_its_markets` in `market`, and Python's `test_a_cancel_by_client_id_asks_the_group_that_may_be_a_sweeps_home`.
