# A new order passed a resting one that crossed

**Found by** reading the code (KB11), and shown by an independent test of clients' records (`record-kb11-new-order-passes-resting`).

**How it showed.** A bid at 60,010 rested in the group that is not the market's home, across an ask. A later ioc at 60,000 got that ask.

**Cause.** Only the home's own orders let a match go first. The other group's best price went out at the end of its commit, behind the claim, and the home looked for a cross only at the end of its own.

**Fix.** `Rule::OlderFirst`. The other group sends a better price ahead of a book claim, and the home opens a match that is due before it serves one.

**Cost.** An ioc may find the offers held by that match. A new order can still pass while a match is pausing, or if more offers cross than the 64 that an open match holds. Closing that would make every claim in the market wait a round trip.

**Test.** `market` `matching::a_new_order_in_the_other_group_does_not_pass_a_resting_one_that_crosses`. `known_issue_a_new_order_passes_a_resting_one_while_a_match_is_open` is expected to fail.
