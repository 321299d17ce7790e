# A new order passed a resting one that crossed

**Found by** reading the code (KB11), and shown by an independent test of clients' records (`record-kb11-new-order-passes-resting`).

**How it showed.** A bid at 60,010 rested in the group that is not the market's home, across an ask. A later ioc at 60,000 got that ask.

**Cause.** Only the home's own orders let a match go first. The other group's best price went out at the end of its commit, behind the claim, and the home looked for a cross only at the end of its own.

**Fix.** `Rule::OlderFirst`. The other group sends a better price ahead of a book claim, and the home opens a match that is due before it serves one.
A home that could not reach the other group also paused for up to 2 s, so the first claims after a partition passed the offers that had crossed during it. It now looks again before each claim.

**Cost.** An ioc may find the offers held by that match.

**Test.** `market` `matching::a_new_order_in_the_other_group_does_not_pass_a_resting_one_that_crosses` and `no_new_order_passes_offers_that_came_to_cross_during_a_partition`.

**Still open.** A new order can pass just after the older one's claim or match has failed, or if more offers cross than the 64 that an open match holds. `known_issue_a_new_order_passes_a_resting_one_while_a_match_is_open` is expected to fail. Neither way to close that was built:

| Way | Why not |
|---|---|
| New claims wait while free offers cross | A cross clears 64 offers a round trip. One trader could make a cross of thousands between two keys, and have every taker in the market aborted meanwhile |
| A new claim opens matches for all that cross | The home knows the other side's price and not its size, so one lot could have the whole book reserved |
