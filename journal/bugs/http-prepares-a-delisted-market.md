# `/v1/prepare` named a market that had a successor

**Fixed.**

**Found by** an independent test of listing.

**How it showed.** Ten seconds after a relisting, the next order through each broker of a third group was refused as `market_delisted`.

**Cause.** It started a look-up, and did not wait for it.

**Fix.** It waits up to 500 ms, as reads do. All callers wait for the same look-up; before, only the one that started it did.

**Cost.** Once a second for each market, a call waits for a read. That was not timed.

**Test.** `a_third_groups_broker_prepares_its_next_order_for_the_successor`.
