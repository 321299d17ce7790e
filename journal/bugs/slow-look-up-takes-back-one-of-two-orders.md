# A cancel by a shared client id changed one of two orders, if a look-up was slow

**Partly fixed:** not if one of the two groups is out of the client's reach.

**Found by** a tester, by reading. A broker that holds one group's read for 3.5 s shows it.

**How it showed.** A bid and an ask had one client id. The cancel closed one, where it should [change neither](one-name-takes-back-two-orders.md).

**Cause.** A group that had not answered in 1 s was taken to have no such order.

**Fix.** While two orders are possible, the client waits for each group until that counts as out of reach, which takes 9 s. It still goes on after 1 s if the group that has answered has none. A cancel with no market does the same for the market of the order that it finds.

**Open** if a group gives no word in that time, or brokers refuse the read. Only that group knows, so the choice is to cancel in the other or to refuse. We cancel, since a refusal would stop every cancel by client id in an outage, to spare an id that is seldom shared. The expected failure is Python's `test_known_issue_a_silent_group_may_have_an_order_of_the_same_name`.

**Cost.** While a market's other group is down, a cancel by client id waits 9 s, where it waited 1 s. Nothing can trade there meanwhile. If both reads are slow, it waits for the first. A cancel by the order's own id reads nothing.

**Test.** Python's `test_a_slow_group_is_not_taken_to_have_no_such_order`.
