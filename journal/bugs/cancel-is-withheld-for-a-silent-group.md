# A cancel by client id was withheld if its market's other group was silent

**Partly fixed:** another program than the one that placed the order still waits up to 9 s, and [no fix for that exists](../1941-a-cancel-by-a-name-that-two-may-have.md).

**Found by** a tester, with `clients8-ask-trades-after-its-cancel-by-client-id-is-refused`.

**How it showed.** A broker could not reach EUR's group, or shed its reads. The cancel of an ask failed with nothing sent, and the ask was bought.

**Cause.** [An earlier fix](slow-look-up-takes-back-one-of-two-orders.md) refused the cancel while a bid might share the id. It assumed that nothing trades then, but a group can be silent for one client alone.

**Fix.** The first fix sent the cancel to both groups after 9 s. Now a client that has itself placed the order, and none under that id in the other asset, sends it after 1 s. A group that sheds reads is asked by an action, and so holds up nobody. The call is a plain success only once the other group has said that it has no such order. With no market, that goes for every group.

**Cost.** While a group is silent, the cancel runs and then ends in `cannot_tell`. With no market, any silent group has that effect. The client keeps a hash of up to 131,072 of its latest client ids.

**Tests.** Python's `test_a_clients_own_order_is_cancelled_long_before_a_silent_group_is_given_up`, `test_a_silent_group_stops_no_cancel_and_is_named` and `test_a_cancel_with_no_market_names_a_silent_third_group`.
