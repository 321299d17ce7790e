# A cancel by a shared client id changed one of two orders, if a look-up was slow

**Partly fixed:** not while a group answers nothing at all, for which [no fix exists](../1941-a-cancel-by-a-name-that-two-may-have.md).

**Found by** a tester, by reading, and then with `record8-shared-client-id-cancels-one-side` and `door8-cancel-by-shared-client-id-ends-one-order`.

**How it showed.** A bid and an ask had one client id. The cancel closed one, where it should [change neither](one-name-takes-back-two-orders.md).

**Cause.** A group that had not answered in 1 s was taken to have no such order.

**Fix.** While two orders are possible, the client waits for each group until that counts as out of reach, which takes 9 s. It then takes back the one that it has found, and the call says what is unknown. Our first fix reported plain success then, and our second [withheld the cancel](cancel-is-withheld-for-a-silent-group.md). It still goes on after 1 s if the group that has answered has none. A cancel with no market does the same for the market of the order that it finds.

A cancel whose outcome in one group is unknown is also no longer called "not sent" because the next group was out of reach. And a batch's cancel by client id, which named no group and always failed, now goes the same way as any other.

If brokers refused the reads, as in an overload, the cancel at first went blind to both groups, and ended both orders. Such a group is now asked by a reduction that changes nothing, which is served whenever the cancel would be. A cancel with no market cannot ask so, and still goes to every group if no read has found its order.

**Cost.** While a market's other group is down, another program's cancel by client id is sent after 9 s, where it was after 1 s. A cancel by the order's own id reads nothing.

**Tests.** Python's `test_a_slow_group_is_not_taken_to_have_no_such_order`, `test_a_group_that_cannot_be_read_is_asked_by_an_action` and `test_a_silent_group_stops_no_cancel_and_is_named`, and JavaScript's "a batch cancels by client id".
