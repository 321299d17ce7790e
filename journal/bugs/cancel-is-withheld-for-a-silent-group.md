# A cancel by client id was withheld if its market's other group was silent

**Partly fixed:** it still waits up to 9 s before it is sent.

**Found by** a tester, with `clients8-ask-trades-after-its-cancel-by-client-id-is-refused`.

**How it showed.** A broker could not reach EUR's group, or shed its reads. The cancel of an ask failed with nothing sent, and the ask was bought.

**Cause.** [An earlier fix](slow-look-up-takes-back-one-of-two-orders.md) refused the cancel while a bid might share the id. It assumed that nothing trades then, but a group can be silent for one client alone.

**Fix.** If either group cannot be read, the cancel goes to both at once. It is a plain success only if the unread one then says that it has no such order, or that this key has no grant there. Otherwise the error says which group is silent, or that two orders have ended. A cancel with no market goes the same way once a read has found its order.

**Cost.** The wait stays, since only it lets a slow group show a second order, so that neither changes. The ask can trade meanwhile. The error takes as long again. A key that may not read now always sends two cancels, and a cancel with no market reads once more. With no market, a silent group outside the found order's market is still not reported, nor is any if no read has found the order.

**Tests.** Python's `test_a_silent_group_stops_no_cancel_and_is_named` and `test_a_group_that_cannot_be_read_is_sent_the_cancel_too`. The expected failure is `test_known_issue_a_cancel_with_no_market_does_not_name_a_silent_third_group`.
