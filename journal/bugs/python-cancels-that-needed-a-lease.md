# Two kinds of Python cancel were not sent with no lease

**Found by** an independent test of the clients.

**How it showed.** Half of the groups stopped, so a new program got no lease. With `seal=True` it sent no cancel to a group that ran. Its cancel-all in a market that was listed after the founding said that there was no such market. The offers traded afterwards.

**Cause.** Each first needed a read that could be believed: of the group's locks, or of the market's number.

**Fix.** With no locks and no lease, a cancel goes plain (T3). If a market cannot be learnt, a cancel-all takes its number from each of its two groups, on their unconfirmed word. A number states its assets, so a lie cannot stop another pair's orders. The call succeeds only once the market has been learnt in the usual way.

**Cost.** Such a cancel shows its key to the broker. A client whose brokers all withhold the other groups' word can be made to send one.

**Test.** `test_with_no_lease_an_order_is_still_taken_back`.
