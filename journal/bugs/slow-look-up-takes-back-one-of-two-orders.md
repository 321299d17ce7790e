# A cancel by a shared client id changed one of two orders, if a look-up was slow

**Partly fixed:** not if the client can read neither group.

**Found by** a tester, by reading, and then with `record8-shared-client-id-cancels-one-side` and `door8-cancel-by-shared-client-id-ends-one-order`.

**How it showed.** A bid and an ask had one client id. The cancel closed one, where it should [change neither](one-name-takes-back-two-orders.md).

**Cause.** A group that had not answered in 1 s was taken to have no such order.

**Fix.** While two orders are possible, the client waits for each group until that counts as out of reach, which takes 9 s. The cancel then goes to both, and the call says what is unknown. Our first fix reported plain success then, and our second [withheld the cancel](cancel-is-withheld-for-a-silent-group.md). It still goes on after 1 s if the group that has answered has none. A cancel with no market does the same for the market of the order that it finds.

A cancel whose outcome in one group is unknown is also no longer called "not sent" because the next group was out of reach. And a batch's cancel by client id, which named no group and always failed, now goes the same way as any other.

**Open** if brokers refuse the reads, as in an overload, or the key may not read. The choice is then to cancel blind or to refuse. We cancel both and say so, since brokers shed reads so that cancels get through, and an id is seldom shared. The expected failure is Python's `test_known_issue_a_cancel_that_can_read_nothing_changes_one_of_two_orders`.

**Cost.** While a market's other group is down, a cancel by client id is sent after 9 s, where it was after 1 s. A cancel by the order's own id reads nothing.

**Tests.** Python's `test_a_slow_group_is_not_taken_to_have_no_such_order` and `test_a_silent_group_stops_no_cancel_and_is_named`, and JavaScript's "a batch cancels by client id".
