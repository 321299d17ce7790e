# The replay called late fills "unseen by their takers"

**Fixed,** in the report. No client misses a fill.

**Found by** a run of ten minutes at the peak, which counted 114,173 such fills of 4.8 million. Every overloaded run of 0.7.0 has some too.

**Cause.** After an outage a book trades offers that came to rest across each other, and the later of each two is the taker. That order has long had its answer. The replay hears of such fills only from what brokers pass on unasked, for 5 to 12 s. Clients read them from the account's history, as they read a maker's.

We joined the audit's trades with the clients' answers, in [a stall at the peak](../1870-after-a-stall-of-the-hub.md). All 9,301 missing fills were of orders that had been answered as resting, and none was missing from an answer. Watching for 30 s in place of 5 left 157 to 276. A tester's 29 recorded runs found every fill in its taker's reads, through five interfaces.

**Fix.** The report and the manual now say what the count is. Those fills' waits are not in the replay's figures, which flatters overloaded runs.

**Test.** None for the wording. `late_fills` has its tests in the crate `client`.
